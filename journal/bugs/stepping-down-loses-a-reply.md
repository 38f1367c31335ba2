# A leader that stepped down could leave a write unanswered

**Found by** a tester who repeated `RaftFaultsIT`.

**How it showed.** One of nine runs failed after `available = -4 < 0`.

**Cause.** In Ratis, a leader that steps down closes a semaphore. A write that is applied just then releases it, throws, and gets no reply.

**Fix.** The patch of `PendingRequests` releases only an open semaphore.

**Test.** `RatisRacesTest.writeThatIsAppliedWhileItsLeaderStepsDownIsAnswered`.

**Cost.** None.
