# What staying up costs

## The question

The fixes for [unequal nodes](where-a-failed-task-goes.md), [supervision](supervising-a-node.md) and [the leader's budget](one-budget-on-the-leader.md) touch hot paths. So do the new checks of loads, and the patch that wakes Raft's senders.

## Measured

Commits d35c7b33e and 4e9224f7f ran in turn, three times each, on five local nodes and 32 quiet cores. All fixes were timed together. The later ones, for overload among others, are not in it.

```sh
benchmarks/cost.py --unchecked --threads 6 --memory 8g "--marc --scale 0.001"
benchmarks/current.sh --scale 0.0005 --threads 6 --memory 12g --warm 10 --samples 0 --sizes 1 --dump-every 0 \
  --quiet-within 3 --repeats 3 rounds then --seconds 15 day then --seconds 8 --changes 2000 day
```

The first run of the old code waited 654 s for its host's cores, and the others at most 10. Its figures come first, and say little. The second command checked its answers, which were right. The first gave the same number of pairs.

| | before | after |
| --- | --- | --- |
| load of 900,000 records, s | 7.3, 5.5, 5.3 | 5.6, 5.6, 5.5 |
| their job, s | 8.5, 5.3, 4.7 | 5.4, 5.0, 5.0 |
| their entities, s | 2.5, 2.1, 2.0 | 2.1, 1.9, 2.2 |
| a round of one record, s | 0.34, 0.29, 0.27 | 0.30, 0.32, 0.33 |
| 50 changes a second: median wait, s | 0.59, 0.34, 0.37 | **0.39, 0.40, 0.47** |
| the same: slowest 1% from, s | 2.13, 0.81, 0.82 | **0.88, 0.97, 0.93** |
| the same: `entity`, median ms | 11.5, 5.6, 5.7 | 5.2, 5.0, 5.5 |
| the same: `match`, slowest 1% from, ms | 403, 103, 123 | **150, 178, 186** |
| 2,000 changes a second: median wait, s | 8.5, 2.3, 2.4 | **3.2, 2.9, 2.9** |
| the same: saved, median ms | 2,221, 135, 118 | 144, 99, 116 |

Loads, jobs and look-ups did not change. Rounds take about a sixth longer, and a quarter at 2,000 changes a second.
The likely cause is that [each read of a node's own copy](bugs/stuck-read-hangs-an-export.md) now changes threads. That was not timed alone.
