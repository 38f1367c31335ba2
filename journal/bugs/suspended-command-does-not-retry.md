# A command that was suspended did not try again

**Found by** a tester, by reading, and then shown on three nodes.

**How it showed.** `records --patience 20` was suspended for 30 s while it dialled. It then exited 3, although all nodes were ready.

**Cause.** Its patience ran on the machine's clock.

**Fix.** All of the client's limits count only the time in which its process ran (`AwakeClock`).

**Test.** `AwakeClockTest`.

**Cost.** A thread that wakes four times a second.
