# A run failed for lack of memory while its only large node was slow

**Found by** a tester of the [placement of failed tasks](../where-a-failed-task-goes.md).

**How it showed.** Four nodes had `384m`, and one had `1g`. With that one stopped for 0.6 s of every 0.85 s, `entities` on a component of 1.1 million records exited 4, and asked for more memory. With it killed and restarted, the run waited and passed.

**Cause.** An avoided node, be it slow or leaving, was not even a last resort. So no node seemed larger than the one that had refused the task.

**Fix.** An avoided node is spared like the others, and comes after them. It keeps the tasks of a run that needed it even if they stand still for seconds, as they would only come back.
A node that a run has needed is spared again when it turns slow or leaves.

**Tests.** `WorkerSetTest.aSlowNodeComputesOnlyIfNoOtherCan`, and the three tests of slow nodes in `RetryPlacementTest`.

**Cost.** A slow node that one task has needed takes that run's other tasks too, which other workers may have to repeat.
