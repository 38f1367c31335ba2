# One stuck read hung an export

**Found by** a tester.

**How it showed.** Reads of one stored file never returned on one node. Its export was silent for 90 s, although another copy was good. The status named no problem.

**Cause.** Only reads from peers had a limit, and the disk's probe only wrote.

**Fix.** A read of the node's own copy runs on a thread that can be left behind (`TimedReads`), with the limits of a read from a peer. While one is left behind, other holders come first. The disk's probe waits for all reads of copies (`PendingRead`). After 5 s the file gets no further reader, and after 20 s the node counts as down.

**Test.** `SlowHoldersTest.aReadThatHangsOnTheOwnDiskGoesOnAtAnotherHolder` and `DiskMonitorTest`.

**Cost.** Each local read changes threads twice. For 4 KiB from the page cache, that took about 70 µs more on idle cores (8 before), and 12 µs more on one core. No cheaper way was found, as no interrupt ends a read that hangs in the kernel. One read that never returns keeps its node down until a restart.
