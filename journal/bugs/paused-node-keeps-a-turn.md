# A paused node blocked all backups, or all checkpoints

**Found by** a tester.

**How it showed.** A node was paused while it took the leader's metadata, and two backups still waited 100 s later. A leader was paused while it sent a checkpoint, and dropped files were still there after 110 s.

**Cause.** Both handlers held a lock while they waited for the caller, which could take 10 minutes.

**Fix.** Both take a `TransferTurn`. Whoever waits for it cuts off a caller that has been silent for 5 s. And any call must arrive without a silence of 30 s.

**Not chosen.** Setting the bytes aside first. The heap has no room for a second state, and a checkpoint must work on a full disk.

**Test.** `MomentsTest.aCallerThatReadsNothingHoldsUpNoOther`, `CheckpointsTest.aSenderThatFallsSilentHoldsUpNoOther` and `BrokenCallsTest`.

**Cost.** A backup that stalls for 5 s while another waits takes its metadata again.
