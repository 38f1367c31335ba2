# A node ended without a word if its log was a few seconds late

**Found by** a tester of [the log that never blocks](blocked-log-hangs-every-job.md).

**How it showed.** A node with a damaged `identity` exited 1 while the reader of its log paused for 3 s. The log stayed empty.

**Cause.** The exit waited for the log as any error does: for 2 s, and not at all after a wait in vain.

**Fix.** A node that refuses to start, is removed or is ended by its watchdog waits up to 15 s, whatever became of earlier waits. One that is out of memory or has been told to stop still waits 2 s.

**Test.** `LossyOutputTest.theLastLineIsAwaitedAlthoughAnEarlierWaitWasInVain`.

**Cost.** With a log that nobody reads, such an exit takes 15 s longer, and its reason is still lost.
