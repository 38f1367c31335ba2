# A job failed while three of five data folders were unmounted

**Found by** an independent test of release 0.4.0.

**How it showed.** The job ended with "every copy is lost", though all copies were there once the folders were mounted again.

**Cause.** A node that could not open a copy called it missing, whatever the reason, and gave up its claim to it. The disk monitor needs three probes, and readers ask nodes that are down too.
A task's own errors on such a disk counted towards its four attempts.

**Fix.** Before a node calls a copy missing or damaged, or blames a task, it tries its disk (`Cluster.requireDisk`). If that fails, it answers "not now", so the job waits and `verify` calls the copy unreachable.

**Test.** `FailingDiskTest.copiesOnUnmountedDisksAreOutOfReachAndNotLost`, `ExecutionServiceTest.aFaultOnAFailingDiskDoesNotCountAgainstATask`.

**Cost.** One small synced write for each read that finds no good copy, and for each failed task.
