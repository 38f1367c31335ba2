# One compute node with a full disk failed every job that spilled

**Found by** a tester of 0.7.0.

**How it showed.** Five storage nodes with free disks had one compute node of 64 threads beside them, whose disk had 4 MiB. After a minute the job failed: "it does not fit on the disks".

**Cause.** Storage nodes take no tasks beside ten times their threads. A node with a full disk stays live, so it remained the only worker.

**Fix.** A task that has met a full disk goes to a node that has not, and to a spared one if no other is left. See [the decision](../where-a-failed-task-goes.md).

**Tests.** `RetryPlacementTest.sparedNodesTakeOverFromAFullDisk` and `twoFullDisksDoNotPassALongTaskBackAndForth`. The tester's job now commits.

**Cost.** A task that finds all disks full is also tried on the leader and the voters of a large cluster.
