# Ctrl-C on a pipeline saved the rows so far

**Found by** an independent test of release 0.4.0.

**How it showed.** In 3 of 15 interrupted runs of `writer | evenmatch load -`, the command exited 130 and the partial batch was confirmed.

**Cause.** The signal ends the writer at once. The sender read the end of the pipe and completed the request while the JVM was still on its way to exit.

**Fix.** After the end of a pipe, `UploadBody` naps 30 times for 10 ms, and gives up the request as soon as the process has begun to end. Naps, and not one sleep, so that a paused process does not use up the wait.

**Test.** `UploadBodyTest.theEndOfAPipeDoesNotCompleteTheBodyOfAProcessThatIsEnding`.

**Cost.** 0.3 s for each request that reads a pipe.

No exact barrier exists: a service manager signals processes one by one, so the end of the pipe can come before the signal is even sent. Confirming in a second request has the same race. A writer that fails by itself still looks like one that finished.
