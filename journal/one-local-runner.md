# One runner for flows outside a cluster

A flow could be played in five ways: by the cluster, by the warm-up, by the tests' `LocalFlows`, by the voters' leader
drill, and by the leader benchmark. The last two ran no task. `PretendNight` made up each stage's summaries, so that
they passed the coverage check. Every new stage had to be written twice, and the copy shipped in the product.

`runtime/LocalRunner` now serves the warm-up and the tests. It keeps partitions in the cluster's own `PartitionStore`,
which was split from `Exchange` so that it needs no transport. So unit tests of stages now use the real sorter, and a
released stage is really gone. A stage's tasks run on as many threads as the caller allows, and `submit` returns when they
are done. Overlapping stages would fill the end of each stage, but would need the scheduler.

The pretend night is deleted. Moving it to the tests would have kept the benchmark, and with it the second copy of
each stage. The leader drill goes with it, which had saved [about 1.5 s](the-leaders-core.md) of the first job on 1,000 workers.
That loss was not measured again. Both last ran at 926ce17.

## The leader under pretend workers

```sh
taskset -c 0-4 benchmarks/leader.sh scratch 5 1000 0 gateways    # or direct
```

Five real voters run a job's real flow on five batches a worker. Pretend workers speak the real protocol,
sleep through about 18 s of tasks each, and answer as the night would. No records move and no files are stored,
so the commit checks no copies. The leader has one core, and all else shares five, on a busy 32-core AMD EPYC VM at
commit ccc7637. A run has a first job, a second after changes, and a third in which the leader and a worker fall silent during the match.

| workers | runs | the leader's processor seconds: first job; second | its share of the core | its packets a second | first job, seconds | third job |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 2 | 6.1 to 6.4; 5.9 to 6.7 | 0.29 to 0.33 | 229 to 238 | 19.7 | 29.9 to 30.2 |
| 1,000 without gateways | 1 | 9.7; 8.1 | 0.41 to 0.48 | 3,778 | 20.0 | 33.2 |
| 10,000, first job only | 1 | 37.6 | 0.75 | 441 | 49.3 | |

Every job committed, and no leader was lost but the silenced one. Calm jobs had max/mean comparisons of
at most 1.07, and 1.11 at 10,000. At 1,000 workers, a successor uses 0.6 of its core for the rest of its first job.

## What breaks first at 10,000

Only the first of these is measured, and only with pretend workers. The others are projections.

1. **The leader's core.** Workers stood idle 55% of the time above. The pretend workers' five cores may share the blame.
2. **The direct exchange.** A node would keep 20,000 connections, which take four minutes to open. With the same work
   a machine, an answer would hold about 40 KB. Two hops would then probably be faster again.
3. **The [limit on one change to the metadata](../docs/reference/limits.md#the-cluster),** which allows a result 50 files a worker at that size.
