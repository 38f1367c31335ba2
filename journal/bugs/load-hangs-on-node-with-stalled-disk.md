# A load that reached a node with a stalled disk never ended

An independent test of the storage layer blocked `fsync` on one worker. A load of ten records through it had not ended after 80 s.

**Cause.** The save got its copies elsewhere, and then interrupted its local write. Interrupting a thread inside a file channel waits for
its system call. And the node went on saying that it was ready, so the command did not leave it.

**Fix.** Stragglers are cancelled from another thread. Wherever else a load waits for the disk, the [disk monitor](dead-disk-is-never-healed.md)
turns `/ready` to 503 after 20 s, so that the command moves on, and the node refuses new changes with 503.

**Test.** `FailingDiskTest.aSaveEndsWhileItsOwnDiskHangs`. Its first version hung in the same way, as it closed the store before it let the call return.
