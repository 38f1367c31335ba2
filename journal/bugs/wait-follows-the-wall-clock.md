# A wait for a job followed the wall clock

**Found by** a reading of `RunClient.await`. Setting the clock back prolonged the wait by as much, and setting it forward ended it.

**Fix.** It uses the monotonic clock. No other wait reads `currentTimeMillis`.

**Test.** `ExecutionServiceTest.aWaitEndsOnTimeWhileTheWallClockIsHeldBack`.
