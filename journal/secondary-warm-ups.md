# Which secondary warm-ups repay their code

## Problem

Beside the synthetic job and the scorer's drill, a node had five more warm-up classes, of 510 lines. Each had been added for a reason,
but most had only been measured together with other changes. We expected to delete most of them. Only one went.

## Method

Each was switched off by itself, in a build of 644a4ed3 with a system property for it. A new node of 2 GB ran until it logged `warmed up`. `curl` then
timed the first load of each format, a job and the first look-up, on the node's own cores of a busy machine. With and without took turns.
The inputs were 270,000 generated records as JSON Lines, CSV and Parquet, and 66 MB of real MARC. Times are seconds, and every run is listed.

| warm-up | what the user waits for | with | without | its cost, in processor seconds |
| --- | --- | --- | --- | --- |
| `LoadWarmUp` for CSV and JSON Lines, one thread | First CSV load | 1.14, 1.13, 1.00, 1.34 | 1.70, 1.81, 1.60, 1.54 | About 3 of 39 |
| | First JSON Lines load, after that | 0.83, 0.98, 0.82, 1.08 | 1.23, 1.32, 1.18, 1.30 | |
| The same, two threads | First JSON Lines load | 0.86, 0.94, 0.91 | 0.99, 0.82, 0.69 | Lost in the noise |
| `LoadWarmUp` for Parquet and MARC, two threads | First MARC load | 0.92, 1.06, 1.03 | 1.86, 1.61, 1.19 | About 4 of 43 |
| | First Parquet load | 0.80, 0.59, 0.87 | 1.70, 1.62, 1.18 | |
| `LookupWarmUp`, two threads | First look-up | 0.093, 0.084, 0.076 | 0.125, 0.108, 0.108 | Lost in the noise |
| | Second look-up | 0.041, 0.041, 0.040 | 0.052, 0.041, 0.037 | |

`WarmUpFiles` only writes the files that `LoadWarmUp` reads, so it has no figure of its own. With two threads, the round for Parquet and MARC has
probably compiled the shared writing code already, which would explain why JSON Lines gains nothing there.

The other two are for clusters larger than one machine holds, so we measured stand-ins, on one core with a node's JVM options.

| warm-up | stand-in | with | without | its cost |
| --- | --- | --- | --- | --- |
| `ExchangeWarmUp` | `ExchangeBenchmark`: one node's part in the first exchange among 1,000, in processor seconds | 0.38, 0.48, 0.62 | 1.41, 1.69, 1.05 | 4.7, 5.4, 5.6 |
| `DispatcherWarmUp` | Its own run of 4,500 tasks on 300 workers, a second time against the first | 0.82, 0.71, 0.50 | 2.14, 1.59, 1.87 | 2.1, 1.6, 1.8, on the leader of 50 nodes or more |

The dispatcher's figure is an upper bound. It drills exactly what it then measures, and in a real node other calls have loaded some of those classes.
The one pair on real machines gave [0.3 s of waits](the-leader-at-1000.md).

## Decision

**`LookupWarmUp` is deleted.** It saved 30 ms, once, which nobody notices behind a command that takes longer to start. In a large cluster many look-ups
meet a holder that is cold, but holders work side by side, so we expect a delay of the same size. We did not measure that.

**The others stay.** Each saves from 0.3 to 0.9 s of a first load or job, and its cost falls in a time when the node has nothing else to do.
