# A job that was cut for large compute nodes failed once they had left

**Found by** an independent test of the core, as a lead. Records of 100 KB in place of 10 KB made it repeat.

**How it showed.** A storage node of `384m` and a compute node of `20g` ran a block of 3,000 such records. The compute node was killed when the tiles began, and the job failed: "the tiles stage ran out of memory".

**Cause.** Storage nodes take no tasks beside ten times their threads, so flows saw only the compute nodes' memory. The sizes of sub-blocks are logged, and outlast the nodes that they were chosen for.

**Fix.** `WorkerSet`, from which every flow gets its workers, reports none with more memory than the smallest live storage node has. Two flows multiplied a task's memory by a worker's threads, which can be more than its heap; that product is now capped too.

**Test.** `WorkerSetTest.tasksAreCutToFitTheStorageNodesThatWouldInheritThem` failed without the fix.

**Cost.** Beside small storage nodes, large compute nodes get smaller tasks, as they already did when they were fewer. That was not timed.

**The mirror case.** An independent test of that fix let a small compute node come up after the job was cut for a large storage node, which then took no more tasks. No cap can foresee that.
So a run now logs the task memory that it began with, at the cost of one log entry. If a task fits no worker, and the workers have less memory than the run was cut for, it starts again (`SmallerWorkersTest`).
The cap stays, as starting again loses all work, and a full heap can end a node.
