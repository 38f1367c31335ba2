# One node with more threads did over 1.25 times the mean comparisons

**Found by** an independent test of the promises, with one node of 16 threads among eleven of one.

**How it showed.** 3 of 12 Zipf jobs without a fault reached 1.251 to 1.268, always on the large node.

**Cause.** Four things, each of which left the limit blind to some pairs.

1. Shards are dealt by threads, and the early light tasks are pinned to them. With many tiny blocks the plan alone reached 1.68.
2. Those tasks counted one pair for each entry until they ended.
3. The `light` stage is planned as if no tile had moved. A helper could gain 0.2 of the mean, on top of a plan of 1.06 or more.
4. If a worker finished a task just as a helper got it, the helper's charge was taken back, though it might score the pairs.

**Fix.**

1. There are no early tasks if a worker has over 1.15 times the mean buckets. The small blocks are then planned from their counts.
2. Early tasks are submitted as uncounted, and do not move. Until the flow gives their counts, the limit is 1.08.
3. When a stage is submitted, tasks that take a worker past 1.24 go to the least charged. So the limit holds after every stage, as long as a task is under a quarter of the mean.
4. Both workers stay charged.

**Tests.** `ComparisonQuotaTest` plays 12 and 100 workers in simulated time: 1.28 and 1.29 without the third change. `SkewTest` runs real jobs on workers of unequal threads.
Each of the four changes has a test that failed without it.

**On real nodes.** The tester's script gave at worst 1.2389 in 26 jobs, from plans of 1.04. The old code, on the same four busy cores, reached only 1.2492 in 24 jobs, from plans of 1.06 to 1.08.
The control gave 1.2368 in 27 jobs. A cluster of 99 nodes did not form on those cores.
`BalanceIT` later ran on 100 nodes and 32 cores, with `-Dbalance.nodes=100 -Dbalance.scale=0.0003`: 1.236, 1.235 and 1.190 on 99 workers. It guards the promise, and was not run against the old code.

**Cost.** On unequal nodes the smallest blocks wait for the count, which [once cost](../light-without-a-barrier.md) up to 0.5 s of 20. It was not timed again.

**Not taken.** Adding the expected light pairs to the tiles' levels, as the tester suggested, would rest on another estimate.
