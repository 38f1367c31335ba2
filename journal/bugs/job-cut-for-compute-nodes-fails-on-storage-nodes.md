# A job that was cut for large compute nodes failed once they had left

**Found by** an independent test of the core, as a lead. Records of 100 KB in place of 10 KB made it repeat.

**How it showed.** A storage node of `384m` and a compute node of `20g` ran a block of 3,000 such records. The compute node was killed when the tiles began, and the job failed: "the tiles stage ran out of memory".

**Cause.** Storage nodes take no tasks beside ten times their threads, so flows saw only the compute nodes' memory. The sizes of sub-blocks are logged, and outlast the nodes that they were chosen for.

**Fix.** `WorkerSet`, from which every flow gets its workers, reports none with more memory than the smallest live storage node has. Two flows multiplied a task's memory by a worker's threads, which can be more than its heap; that product is now capped too.

**Test.** `WorkerSetTest.tasksAreCutToFitTheStorageNodesThatWouldInheritThem` failed without the fix.

**Cost.** Beside small storage nodes, large compute nodes get smaller tasks, as they already did when they were fewer. That was not timed.

**Passed over.** Cutting the job again after a task has run out costs nothing in a calm night, but a full heap can end a node first.
