# The day on real machines

## The questions

1. **What does a round cost when nearly no piece is on the node that reads it?** Five local nodes each hold three fifths of all files, and a call between them takes a tenth of a millisecond.
   On real machines a round's look-ups, syncs and barriers all cross a network, and a dead machine is silent. About 24 machines answer that: an eighth of the pieces are then local.
2. **Does a round stay as quick on 900 million records?** They need about 4 TB, so about 210 machines, as [the first night showed](where-the-time-goes.md).
   At peak traffic we lose the leader and another node for good, and later slow one disk.

## How it is checked

The audit of `benchmarks/current.sh` reads three whole tables and runs four full jobs. At full size that would take hours, and the disks cannot hold two jobs.
So `--spot-checks` checks every change's last version and every look-up against the published changes. It then keeps the last job's histogram, and the pairs and entities of 500 changed records,
drops everything, and compares them with a full job. The scores of `match` are not checked that way.

## The answer

**While nothing fails, yes: on 900 million records, all 12,029 changes of four minutes were published within 9.3 s. Behind a dump, and from the loss of the leader on, the 10 s were missed.**
Over all ten minutes, 80% of the changes were in time. The cause is the leader, which does a round's serial work on two cores while 190 machines idle.

Each cluster ran once, on VMs of two AMD EPYC cores and 6 GiB for the node, with debug logs, no warm-up, and a round trip of 2 ms or more. The client ran on a machine of its own.
It sent 50 changes, 1,000 look-ups and 50 matches a second through 8 or 16 nodes that are no voters. The parts of a day followed each other, with pauses of a few seconds.
Pairs of figures are the median, and where the slowest 1% begins.

### 900 million records on 200 machines, at 2d3d63567

| part | seconds | published, s | longest, s | within 10 s | publications | saved, s | `entity`, ms | `match`, ms | the nodes' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The first minute, on cold code | 60 | 5.4; 9.0 | 9.3 | 100% | 33 | 0.30; 1.1 | 109; 497 | 154; 1,056 | 21 |
| Calm | 180 | 3.6; 6.9 | 7.7 | 100% | 132 | 0.25; 0.6 | 96; 295 | 136; 430 | 15 |
| A dump of 5,455 changes, which took 13.9 s | 60 | 4.8; **15.1** | 16.0 | 85% | 34 | 0.34; 1.3 | 137; 741 | 182; 809 | 22 |
| The leader and one of the rounds' workers destroyed at second 30 | 180 | 9.0; **25.6** | 27.5 | 61% | 55 | 0.36; 4.3 | 84; 2,920 | 118; 2,247 | 16 |
| Disks capped at 20 operations a second: such a worker's for 45 s, then the leader's | 120 | 8.7; **18.7** | 20.6 | 68% | 33 | 0.35; 2.2 | 77; 727 | 109; 775 | 14 |

A profiler ran on the leader for 30 s near the end of the fourth part, and the waits rose by about 3 s then. Before it they had a median of 6 to 7 s.

All 600,000 look-ups fitted a publication that was the latest during their request, and so did the entities of 30,000 matches. All 33,570 changed records had their last version.
A full job on the remaining 198 machines then took 329 s. It had the same 667,348,351,883 pairs and the same histogram as the last of about 290 rounds, and the same best pairs and entities for the 500 sampled records.

### 18 million records on 24 machines, at ed35b5530

| part | seconds | published, s | longest, s | within 10 s | `entity`, ms | `match`, ms |
| --- | --- | --- | --- | --- | --- | --- |
| On cold code | 40 | 4.0; 8.4 | 8.7 | 100% | 39; 209 | 68; 499 |
| A dump of 5,049 changes, which took 8.7 s | 60 | 2.7; 9.6 | 10.2 | 99.7% | 30; 116 | 57; 332 |
| The leader and another node lost | 60 | 4.4; **17.0** | 17.5 | 84% | 35; 2,988 | 61; 3,649 |
| The leader's disk capped | 40 | 3.7; **12.9** | 13.2 | 86% | 33; 202 | 59; 306 |

Its reads, last versions and histogram were right. We gave the machines back before the 2,000 sampled entities had been compared.
Its logs showed that a new leader left a finished job unpublished, and looked for a small run's files on the wrong nodes. Both were [mended](rounds-on-a-large-cluster.md) before the large run.

## Where a round's time goes

`benchmarks/round-stages.py` read the leaders' logs. These are medians in milliseconds. A job overlaps the last publication.

| | job | entities | publication | their three commits | longest stages |
| --- | --- | --- | --- | --- | --- |
| 18 million | 917 | 193 | 438 | 111 | `change-tiles` 363, `digests` 157, `change-keys` 117 |
| 900 million, calm | 818 | 437 | 508 | 121 | `change-tiles` 230, `repair` 165, `change-keys` 126, `digests` 97 |
| 900 million, one to three minutes after the loss | 2,260 | 1,191 | 1,553 | 415 | `change-tiles` 458, `change-look-up` 283, `content-rows` 252, `repair` 230 |

**Fifty times the records cost a round about a seventh more.** The limit is near 0.1 s: some 35 stages in a row, each with a round trip, and 14 syncs. A giant's 400,000 comparisons would take all workers under 10 ms.

The cluster's nodes used 15 of 400 cores, so the machines waited, and they waited for the leader.

| the leader's two cores, % | its node | the rest of its machine | idle | denied by the host |
| --- | --- | --- | --- | --- |
| The first leader, calm | 41-48 | 13-17 | 23-34 | 2-23 |
| The second leader | 45-56 | 17-25 | 10-16 | 8-24 |

Under the second leader every stage was slower, also the commits, and slower rounds gather more changes. Its code was cold, as voters run no tasks. Its host also denied it more time. We did not separate the two causes.
Its profile has no single peak. Answering calls takes 25% of the Java samples, driving runs 24%, decoding 13%, finding the batches' holders again 7%, and encoding snapshots 5%.
A fifth of the samples hold the state's lock, for which others waited up to 350 ms.

After the loss:

| second | what |
| --- | --- |
| 3.5 | A new leader is elected. Reads and loads go on. |
| 6.3 | The lost job starts again. |
| 10.5 | The silent worker counts as down. |
| 15.6 | Both nodes' files, about 11 GB, are healed. The job has committed 0.3 s before. |
| 22.5 | The first publication, after 2.4 s of entities and 4.2 s of publishing on cold code |
| 27.8 | The backlog is published. |

So healing is not what stands in the way: it took 5 s once both nodes were known to be down.

## What should come next

None of these is built, unless it says so.

| cause | remedy |
| --- | --- |
| The leader drives every round, runs its small stages and answers all nodes' questions. | Its decoding and its passes over the batches [are now cut](the-leaders-cost-of-a-round.md). With voters of four cores, it was [no longer the limit](a-night-and-day-on-1000-machines.md#the-second-day). |
| A successor's code is cold. | The other voters now [rehearse rounds](after-a-loss.md). |
| A silent worker counts as down 7 s after the election. | It [was lost later than the leader](after-a-loss.md#the-loss). Healing now starts before that verdict. |
| Small changes wait for a dump's whole round. | Its comparison [now spreads over workers](after-a-loss.md#the-dump). |
| A look-up is a chain of calls, and asks the busy leader for each new publication. | [Fewer calls](a-short-chain-of-calls.md). The queue at the voters has since been mended. |

## Wrong guesses

- The large run took 265 core-hours, and the small one 10. A tenth of the large one went into the load's tail.
- We feared the giants, and their tiles took less time than on 24 machines, as more workers share them.
- We expected healing to decide the wait after a loss.
- Reading the code for its costs at full size found [a dozen things](rounds-on-a-large-cluster.md) [that grew with the catalogue](rounds-at-full-size.md). No local run had shown them, and several would have spoiled this run.
