# A night and its day on 1,000 machines

## The question

The user has 1,000 machines, and no release has run on them since 0.4.0, whose night of five fields took [20 s](the-night-in-20-seconds.md). Since then a full job also writes the tables that rounds need, and rounds exist.
On 500 machines, 0.6.0's later job was no faster than a full one, and 12 of 500 loads into one source failed.

1. Does a full job still take 20 s, with a balance of 1.25? Do 1,000 loads at once all succeed?
2. Are 99% of changes published within 10 s, when the leader has five times the nodes of [the last run](the-day-on-real-machines.md)?
3. What does it cost when a tenth of the compute nodes fall silent, in the day and in a full job?

## What one machine could answer

We first ran the same scripts with 110 nodes as processes, 33 of them compute nodes, at commit 83e7823dd and scale 0.01. Most had one thread and 600 MiB, and none warmed up. Other work used the same 32 cores, and the load average was over 300.

| what | result |
| --- | --- |
| 110 loads at once | All succeeded. |
| two full jobs | 37 and 27 s, with balances of 1.15 and 1.22 |
| the day's median wait: at first; with a dump; with three compute nodes paused | 47; 42; 23 s |
| the paused nodes were avoided; counted as down | after 3 s; 6 s |
| answers | 24,000 look-ups, the sampled pairs, the histogram and 500 entities were right. |

One more node fell silent during the last full job, with nothing in its log. We stopped it before we had looked, so we do not know whether its small heap was the cause.

So the scripts work and the answers are right, but the times are those of 110 compilers on a starved machine. Gateways begin at 200 nodes, and local processes have no real network.
The leader's work, the number of peers and the wait at each barrier grow with the nodes, and [earlier faults](the-night-on-real-machines.md) appeared at 570 machines that 304 had not shown. So the question needs all 1,000.

## Only 500 were to be had

We were refused a cluster of more than 500 machines, so **the question about 1,000 stays open**. We run scale 0.5 on 500 machines, which gives each the work that it has among 1,000, and repeats the setting of 0.6.0.
That still has gateways, compute nodes, and two and a half times the nodes of the last day. It also shows whether the mends of [the leader's cost](the-leaders-cost-of-a-round.md) and [of losses](after-a-loss.md) hold on real machines.

## The answer

**On 500 machines every checked answer was right and the balance held, but both times were missed. A full job took 40 to 54 s. In a calm day, only 38% of the changes were published within 10 s.**

The cluster ran once, for 363 core-hours. It had five voters of four cores, and 345 storage nodes and 149 compute nodes of one core and 2,800 MiB. A further machine played the day through 32 storage nodes.
The machines were very uneven: the warm-up took 99 s on one, and over 200 s on the slowest. Past 256 machines, their network also delays a packet to a peer that has been quiet for half a minute.
Pairs of figures are the median, and where the slowest 1% begins.

### The night, at 337099476

The loads of all 499 parts succeeded. We moved one part to a voter, as its own machine was still warming up.

| step | seconds | max/mean comparisons | 0.6.0 on 500 machines |
| --- | --- | --- | --- |
| three full jobs | **40.1, 53.6 and 43.7** | 1.22, 1.23, 1.23 | 23.4, 29.1 and 27.1 s |
| entities; the first publication | 39; 83 | | |
| a full job after the first day, with 13 compute nodes destroyed about 15 s into it | 58.6 | 1.23 | |

In the second job a slow machine counted as down. The last job began with 19.5 s of settling the day's replaced rows, in which the loss fell. The rest took 39 s, so the silence cost at most 19 s; we have no calm job with that stage to compare.

A worker sent about 690 MB, where 0.4.0's sent 282. At [20 ms a megabyte](light-without-a-barrier.md#where-a-core-goes), the difference is 8 s of its one core.
The likely causes are the tables for rounds, which are saved three times and ended each job, and the compute nodes, whose input and output all cross the network. We did not separate them.
0.6.0's cluster had only storage nodes, and other hosts, so the columns are no clean comparison.

### The first day found a scan

The waits had a median of 37 and 49 s, in two parts. A round's job took 15 s, of which 10.6 s were the stage `keyless-settle`, with up to 520 tasks.

That stage served only a warning, which names the sources without any key. After a deletion, a job must know whether the source still has one.
It skipped sources that are larger than the count of all keyless records. That count grows with the catalogue, and a source's size does not. So here nearly every round found the live rows of some sources, by reading all their ids.
We had not met that stage in the days on MARC records. Any large catalogue with a few keyless records in a thousand would have met it.

| option | verdict |
| --- | --- |
| Leave the warning out of rounds. | A later job's report would differ from a full job's. |
| Store each source's count of keyed records. | It needs no read at all, but changes the stored analysis, and a round would have to count by source. [Built later](the-waits-of-a-rounds-job.md), for the keyless ones. |
| Read one *witness*: a segment with more keyed rows than later entries can have ended. | Chosen (`KeyWitnesses`). The old path remains for a source that has no such segment. |

We restarted all nodes with that change, at 1a40a2878. The new stage took 0.15 s, no round ran the old one, and the calm median fell from 49 s to 11.

### The second day

The parts followed each other, each after the last one's backlog was published.

| part | seconds | published, s | within 10 s | saved, s | `entity`, ms | `match`, ms |
| --- | --- | --- | --- | --- | --- | --- |
| The first after the restart | 50 | 26.5; **41.8** | 1% | 0.5; 4.8 | 273; 6,231 | 299; 9,414 |
| Calm | 80 | 11.0; **19.4** | 38% | 0.3; 1.0 | 111; 401 | 200; 880 |
| 15 of 136 compute nodes destroyed at about second 28, three of them among the first members, which rounds use | 60 | 16.8; **31.2** | 24% | 0.4; 4.2 | 150; 2,459 | 251; 2,721 |
| The leader destroyed at about second 25, and a storage node a few seconds later | 80 | 33.5; **47.7** | 5% | 0.5; 5.4 | 159; 4,485 | 279; 5,132 |
| A dump of 616 changes, which took 26.6 s | 40 | 18.0; **29.1** | 12% | 0.3; 1.0 | 109; 387 | 191; 752 |

All 310,000 look-ups, the entities of 15,500 matches, and the last versions of 15,468 changed records were right. A full job then had the same histogram of 333,499,599,151 pairs, and the same best pairs and entities for 500 changed records.
The scores of `match`, and the reads of the first day, were not checked. The third full job's pairs of 200 sampled records equalled a brute force.

| medians, s | job | entities | publication | their commits |
| --- | --- | --- | --- | --- |
| 200 machines of two cores, MARC, calm | 0.8 | 0.4 | 0.5 | 0.1 |
| here, calm | 1.9 | 1.0 | 2.4 | 0.2 |
| here, in the 70 s after the loss of the leader | 7.0 | 4.3 | 6.2 | 5.4 |
| here, under the new leader a minute later | 1.3 | 0.9 | 2.2 | 0.3 |

- **The leader's processor was no longer the limit.** In one sample it used 0.43 of its four cores. Its successor had rehearsed, and was as quick once the healing was over.
- **A round is some 35 barriers in a row, and each now waits for the slowest of many one-core machines.** Stages that took 0.1 to 0.2 s on the last cluster took 0.3 to 0.6. The publication is the longest step, and slower rounds gather more changes.
- **Upkeep ran beside most rounds.** An archive of publications took 17 to 48 s each time. We did not measure how much of the wait it caused.
- **Slow machines stall commits.** Five machines that we had not touched counted as down at times, and nodes were avoided about 400 times in half an hour. After one of those verdicts, a job took 21 s more to commit, probably waiting for the copies that promise 3 demands.

## What should come next

None of this is built.

| cause | remedy |
| --- | --- |
| A publication's eight stages in a row | One task for each group of touched entities, from their rows to their ids |
| Rounds take the first members by name, however slow. | Choose the quickest members by their measured speeds, and keep them. |
| A full job saves its tables last, and three times. | Save them beside the tiles, or build them after the commit and before the first round. |

## Wrong guesses

- We feared the leader, and had mended only that.
- 110 local nodes did not show the scan. At scale 0.01 the sources are probably all larger than the count of keyless records. A second yardstick at half size found in a minute what many days on the first had not.
- We took the machines to differ twofold. Waiting for the slowest to warm up and load took over three minutes, or about 30 core-hours.
