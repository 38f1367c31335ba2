# A failed read made a whole Raft log count as damaged

**Found by** testers of release 0.7.0, in three ways.

**How it showed.** After one failed read of a snapshot, `cluster recover --force` passed over the only log with a confirmed load, and lost it. After 4 s or 20 s of errors on three disks, the cluster had no leader until its nodes were restarted.

**Cause.** `StoredLog.read` took any `IOException` for damage, and `RaftNodeManager` kept that verdict for the life of the process. Ratis's reader throws the same exception for both.

**Fix.** `StoredSegment` reads a file whole and then parses it, and `RaftSnapshot` notes failed reads below its decoders. A failed call makes the node's report fail with "not now", and nothing is cached. Each start reads a damaged log again.
A leader asks by a new call that reads no stopped log. Otherwise a voter with a bad sector would never have got a new one.

The same mistake was in the listings of `raft/` and of the stored files, in the reads of `ancestry`, `seen` and `place`, and in the tests for `identity` and the lock. They now go through `FileLookups`.
A node exits 3 for any error of its folder but a wrong path or missing rights. A failed stop of the Raft server, a failed start of its threads and a failed write of `ancestry` are tried again.

**Test.** `SlowReplayTest.aFailedReadIsNoVerdict` and the three tests after it; `DataFolderTest.aFileThatCannotBeReadIsNotTakenForNone`.

**Cost.** A log that can never be read again does not answer in a start or a recovery until the operator moves the named file away.
