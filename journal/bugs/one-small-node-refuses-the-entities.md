# One small node made a large cluster refuse its entities

**Found by** a tester of 0.7.0.

**How it showed.** Five storage nodes had `1g`, and a compute node `384m`. A component of 800,000 records was refused whenever its hash chose that node.

**Cause.** `OwnerMemory` compared with the heap of whichever node ran the task, and blamed the input. Only an `OutOfMemoryError` moved a task, and only to a worker that was taking the run's tasks at that moment.
So spared storage nodes never got a task that outgrew small compute nodes. The merger of Parquet records made the same mistake, and stored its refusal as the run's result.

**Fix.** Both throw `HeapTooSmall`, which counts as a lack of memory. `RetryPlacement` then looks at every node that could compute, and waits a minute for a larger one that is away.

**Tests.** `RetryPlacementTest`, and `OwnerMemoryTest` for the kind of the refusal. The tester's four data sets now pass. The merger's case has no test, as it needs an entity that fills half of the test's heap.

**Cost.** A merged Parquet record that fits no node now fails its run with exit 4, where it gave exit 2.
