# A log entry could wait for the next heartbeat

**Found by** a run of `LogScrubberTest` on a busy machine.

**How it showed.** Its first writes stood still for 300 s, which is its voters' time between heartbeats. In a cluster that time is 2 s, and the next entry ends the wait.

**Cause.** Read from the code, as it showed once: the thread that sends entries looks for work and then waits for a signal, and Ratis forgets a signal that comes between the two.

**Fix.** The patch gives that thread a signal that stays set (`StickySignal`).

**Test.** `RatisPatchTest.aSenderNoticesASignalThatCameBeforeItsWait`.

**Cost.** One more patched class, and at most one idle turn of the thread for each wait.
