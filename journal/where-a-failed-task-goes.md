# Where a failed task goes

One small, full or faulty node [failed](bugs/full-compute-disk-fails-the-job.md) [runs](bugs/one-small-node-refuses-the-entities.md) that other nodes could have finished.
A failed task went back to its worker or to the pool, and nothing remembered why it had failed.

## The choice

A task remembers the heap that it has outgrown, whether it has met a full disk, and the workers on which it has thrown. `RetryPlacement` puts it into the queue of a node to which none of that applies.
It prefers the run's own workers, then those that do not rest, then the shortest queue. A node that the run spares is the last resort, and then works for that run like any other. Of those, a slow or leaving one comes last.
If only absent nodes are large enough, the task waits until they have been silent for a minute. A task that has never failed takes none of these steps.

| option | why it lost |
| --- | --- |
| Stop sparing storage nodes once any task fails | One bad node among hundreds would put the leader and the voters to work. |
| Let each worker skip the pool's tasks that do not suit it | Every idle worker would search the pool, which is now read only at its head. A spared node would still not ask. |
| Count a node with a full disk as down | It can still score what needs no spill, and holds partitions that others read. |
| Wait for a larger node without a limit | A node that has left for good would hold the run for ever. |

None of the options was timed.
