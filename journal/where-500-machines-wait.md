# Where 500 machines wait

## The questions

[On 500 machines](a-night-and-day-on-1000-machines.md) a full job took 40 to 54 s, and the slowest 1% of a calm day's changes waited 19 s.

1. How much slower is the full job than 0.7.0's on the same machines, and is that the tables, the bytes, the leader or the tails?
2. What does a round wait for: stages in a row, single slow machines, relays, or upkeep?
3. What do the mends gain, old and new in turn?

One machine cannot answer. A hundred local nodes starve each other, and gave waits of 40 s that were their compilers'. Ours cannot delay packets either, as its kernel has no `netem`.
Relays begin above 256 members, and so does the machines' delay of packets to quiet peers. So the smallest cluster for the first two questions has about 270 nodes. A second visit of that size shows what the first mends leave, while there is time for more. The third question needs the 500 of the targets.

## The answer

**The calm day now meets its 3 s on 500 machines, and so do the dump and the lost compute nodes their 10 s. The full job still takes 30 s for the 20 of its target, and the rest of that gap is its tables.**

All clusters had five voters of four cores, and other nodes of one core and 2,800 MiB, of which 30% were compute nodes. A further machine played the day through 32 storage nodes. Each machine had 900,000 records of five fields.
The nodes wrote debug logs, and all builds but 0.7.0 counted their calls. No run waited for the slowest machine's warm-up. *Before* is commit 90b7710ce, and *after* is f7f5fef4.

| on one cluster of 500, in this order | before | after | target | the earlier 500 |
| --- | --- | --- | --- | --- |
| three full jobs, s | 33.3, 34.7, 33.5 | **32.5, 29.9, 29.5** | 20 | 40 to 54 |
| their max/mean comparisons | 1.22 | 1.23 | 1.25 | 1.23 |
| MB that a worker sent | 675 to 682 | 565 to 575 | | 690 |
| entities; the first publication, s | 23; 75 | 30; 62 | | 39; 83 |
| the day's first 30 s | 7.3; 10.4 | 2.1; 7.4 | | 26.5; 41.8 |
| calm, 60 s | 3.9; 6.6 | 1.4; 2.5 | 3 | 11.0; 19.4 |
| beside a dump of 973 changes | 3.2; 9.1 | 1.5; 4.0 | 10 | 18.0; 29.1 |
| 15 compute nodes destroyed | not run | 1.5; 4.0 | 10 | 16.8; 31.2 |
| the leader destroyed, and seconds later a storage node | not run | 1.5; 10.3 | 10 and the healing | 33.5; 47.7 |
| `entity`; `match`: calm medians, ms | 102; 168 | **120; 204** | | 111; 200 |

The day's figures are the median wait, and where the slowest 1% begins, in seconds. Each build had one turn, so a drift of the machines would look like a gain or a loss.
**Most of the difference to the earlier 500 is the machines, and not our work:** the code of *before* was nearly theirs. The lost compute nodes were none of the rounds' workers, which are now storage nodes.

All jobs had the generator's count of pairs. For *after*, the 2.4 million pairs of 30 records equalled a brute force. Its 210,000 look-ups, the entities of 10,500 matches and the last versions of 11,765 changed records were right.
A full job then had the last round's histogram of 333,461,354,490 pairs, and the same best pairs and entities for 500 changed records. We did not check the day of *before*, or the scores of `match`.
Since then, [a commit looks at its holders again](bugs/commit-rests-on-old-confirmations.md) after a slow save or healing. That has not been timed.

## The full job

On one cluster of 270, release 0.7.0 took 36.1, 23.0 and 19.9 s, and *before* took 41.2, 42.4 and 57.2. These are a mean worker's seconds in one calm job of each build:

| | the job | the node's code | the kernel and tunnels | denied by the host | idle | MB sent |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 on 270 | 20.0 | 8.2 | 3.7 | 1.8 | 6.4 | 351 |
| before, on 270 | 42.5 | 12.4 | 9.9 | 5.0 | 15.5 | 667 |
| before, on 500 | 33.5 | 10.6 | 9.9 | 3.5 | 9.7 | 681 |
| after, on 500 | 29.6 | 9.6 | 8.3 | 3.1 | 8.8 | 565 |

So of the 22 s by which *before* was slower on 270, the tables' code took about 4, their bytes about 9 with what the host denied, and waiting 9. Of that waiting, 8 s were one commit that waited for a slow holder. The leader's gaps between stages came to under half a second.
With no idle core, *after* would take 21 s. That is its limit with these bytes on these machines, and 0.7.0's was 14.

The phases are those of the third job on 500 machines. Times are seconds from its start, and the shares are those of the cores up to the 90%.

| phase | start | half | 90% | last | cores, %: computing; sending; disk; idle | tasks, %: computing; fetching; reading; saving | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before: sample | 0 | 0.3 | 0.6 | 1.1 | 8; 13; 0; 78 | 23; 0; 58; 0 | It did the tasks of others. |
| keys | 1.2 | 4.2 | 4.6 | 5.2 | 55; 19; 0; 26 | 37; 0; 10; 0 | A slower machine |
| gather | 5.3 | 6.0 | 6.1 | 6.5 | 8; 19; 0; 73 | 16; 71; 0; 12 | Waiting for partitions |
| count | 6.5 | 13.0 | 14.3 | 16.8 | 36; 54; 0; 10 | 15; 84; 0; 0 | A second task, begun late |
| tiles | 6.7 | 16.4 | 19.0 | 24.3 | 42; 42; 0; 15 | 36; 0; 9; 10 | A task that stayed queued |
| light | 16.9 | 20.1 | 24.4 | **31.9** | 37; 52; 0; 11 | 73; 3; 0; 17 | A slower machine: 9.8 s of computing for 2.4 |
| tables | 17.0 | 29.9 | 30.8 | 32.7 | 28; 51; 0; 21 | 20; 5; 6; 37 | It did the tasks of others. |
| after: sample | 0 | 0.3 | 0.6 | 1.1 | 15; 12; 0; 73 | 21; 0; 68; 0 | A second task, begun late |
| keys | 1.2 | 4.3 | 4.9 | 6.3 | 51; 19; 0; 29 | 36; 0; 9; 0 | One read of 2.1 s |
| gather | 6.3 | 6.9 | 7.3 | 7.5 | 9; 20; 0; 71 | 17; 70; 0; 13 | Waiting for partitions |
| count | 7.5 | 14.3 | 16.8 | **21.8** | 25; 64; 0; 11 | 20; 79; 0; 0 | A slower machine: 8.3 s of computing for 1.1 |
| `rows` | 7.7 | 20.6 | 24.4 | 26.6 | 36; 54; 0; 10 | 24; 0; 9; 35 | A slower machine |
| `keys` | 12.8 | 20.4 | 24.4 | 26.9 | 43; 47; 0; 10 | 22; 16; 0; 51 | The same machine |
| tiles | 13.4 | 25.8 | 26.9 | 27.7 | 42; 41; 0; 17 | 31; 0; 6; 9 | No machine stands out. |
| light | 21.9 | 24.4 | 25.6 | 28.2 | 57; 26; 0; 17 | 78; 1; 0; 13 | A second task, begun late |

The rows of *after* lack the logs of the 16 workers that were destroyed later.

### What stands in the way

- **The tables' three copies.** From second 7.5 on, the cores are nearly 90% busy, and more in the kernel and the tunnels than in the node. No better order can reach 20 s.
  That needs a job without tables, or `rows` that point into the segments. [Neither is built](cheaper-tables.md#what-was-not-built): the first only moves the work, and the second needs a new format for every load.
- **The first 7.5 s,** in which three barriers leave the cores idle for about 3.5 s.
- **The count's tail.** The small blocks wait for its last task, and none of these jobs had early light tasks. Tiles and tables fill most of that wait.

## The day

| a calm round, median ms | job | entities | publication | publications a second |
| --- | --- | --- | --- | --- |
| before, on 270 | 926 | 378 | 1,047 | 0.6 |
| 57220a09, on 270 others | 108 | 82 | 113 | 4.4 |
| before, on 500 | 654 | 226 | 594 | 0.9 |
| after, on 500 | 148 | 93 | 136 | 3.5 |

**The calls were quick, and the stages on workers were slow.** A call took 4 to 16 ms, and a stage with one look-up in the leader's process 30 to 70. The same on workers took 100 to 300 ms, and every publication went there, as it fetched a segment for each edited record.
Slow rounds also gather more changes, so each gain counted twice. Now [only a giant's tiles leave the leader](no-machine-holds-a-round-up.md), [the holders digest old records](asking-the-holders.md), and [the job](the-waits-of-a-rounds-job.md) and [its commit](commits-that-wait-for-little.md) wait less often. The leader uses 1.4 of its four cores.

| on 270, two clusters: median; slowest 1% | before | 57220a09 |
| --- | --- | --- |
| the first 40 s | 7.1; 11.0 | 2.2; 10.1 |
| calm | 5.6; 10.1 | 1.6; 2.7 |
| beside a dump of 6,561 and of 6,176 changes | 3.7; 14.0 | 2.3; **10.5** |
| the leader and a storage node paused for good | 6.3; 12.2 | 1.9; **11.7** |

We did not check those two days' answers.

### What stands in the way

- **A round still waits about 20 times in a row, and not 6.** By the counts in the entries above, its job waits 7 times for files, its entities 5 and its publication 6, besides three commits. Each look-up needs the keys that the one before returns. But a wait now costs 10 to 25 ms.
- **A reader is most of the wait.** A load takes 0.23 s and its round 0.4. The benchmark then searches for the changed records, and counts that search if another publication comes meanwhile, as one now nearly always does. So its figures are upper bounds.
- **Reads have become slower by about a fifth.** We infer that each node reads new heads and layers four times as often.
- **A dump of thousands of changes is still one round,** of 8.2 s on 270 machines. Small changes [cannot pass it](a-dump-by-its-changes.md).
- **A lost leader** costs about 3 s of election, and the first commit then waits about 2 s for healing.
- **The first seconds of a day** meet cold code on the nodes that take loads and reads.

## Each change's own gain

The machines ran the changes only together, as a turn on 500 costs about 100 core-hours. Each entry above has what its changes gain alone in bytes, calls or waits, and says what was not timed.

Five local nodes show little. Commit 0ea68709, which has most changes, ran in turn with *before*, three times each, on 32 quiet cores and 900,000 MARC records. Every checked answer was right.

| | before | 0ea68709 |
| --- | --- | --- |
| a round of one record, s | 0.25, 0.21, 0.23 | 0.20, 0.24, 0.25 |
| 50 changes a second: median wait, s | 0.41, 0.41, 0.44 | 0.34, 0.39, 0.40 |
| the same: slowest 1% from | 0.92, 0.78, 0.95 | 0.73, 0.78, 0.83 |
| the same: `match`, median ms | 19.8, 19.3, 20.4 | 18.7, 20.3, 20.8 |
| 2,000 changes a second for 8 s: slowest 1% from | 3.6, 3.9, 4.9 | 3.5, 4.7, 4.1 |
| the same: processor seconds | 211, 214, 214 | 232, 213, 241 |

Eight seconds are too short to show whether a backlog grows. Nothing was done for that rate, or for `match` on five nodes.

`benchmarks/cost.py --unchecked` compared commit ccfe6408 in the same way, with each input on 16 cores. The first run of five fields before was cut off by our time limit. Only the disk differs clearly, so the new checksum of each load does not show either.

| the nodes' processor seconds | before | ccfe6408 |
| --- | --- | --- |
| 450,000 MARC records: the load | 23.3, 20.1, 21.2 | 20.7, 19.0, 20.5 |
| their job | 58.0, 51.1, 48.4 | 53.9, 53.6, 53.0 |
| 1.8 million records of five fields: the load | 12.0, 10.5, 11.6 | 11.2, 11.9, 12.6 |
| their job | 38.0, 34.8 | 36.8, 37.0, 37.8 |
| their peak disk, MB | 1,243 | 1,089 |

## Wrong guesses

- We took the job's growth for many causes. It was the tables alone, and a commit's wait for one slow node.
- We expected 35 barriers among 500 machines to need a redesign. Keeping them in the leader's process was enough, and joining them mattered less.
- We took relays and quiet tunnels for the slow part of a round. A relay adds about 5 ms.
- We took the voters' many ended connections for interrupted calls. They come as often in an idle cluster.
- A test of four seconds did not find the machines that would load ten times slower than the quickest. Each load's tail took one to four minutes, whatever we tried.
- The three visits took 114, 77 and 265 core-hours.
