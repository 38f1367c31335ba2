# Where the time goes on 900 million records

## The question

Do the machines of a whole first night compute, wait for a few stragglers, or wait for each other? And what do the [job's tables](job-tables.md) cost at that size, where no look-up finds its rows on its own node?

One machine cannot answer. The night needs about 4 TB of disk, and five local nodes have no tail to speak of.
A machine has about 24 GiB for a node, so the smallest cluster has about 200. We take the 210 machines of [the last visit](the-whole-marc-night.md), so that the figures compare.

## The answer

**The machines were busy, so each must get less to do.** In the job, their cores idled 22% of the time and waited for disks 1%. The long tails of its stages add up to about 30 of its 542 s.
A quarter of the job went into work that was done twice. That is [mended](#three-blocks-that-cost-two-minutes), and [the next run](#the-night-again) took 301 s.

Commit 17817375 ran once, on 210 VMs of two AMD EPYC cores with AVX-512. Of those, 202 were workers. It has the tables of jobs and publications, and none of the later speed work.
The job committed the generator's 667,252,050,986 pairs, and the 600 pairs of 30 sampled records equalled a brute force. No answer about entities was checked.
`benchmarks/night.sh` ran the steps, and `benchmarks/night-phases.py` made the rows below.

| step | seconds | limit, seconds | the nodes' core-hours | at [6f7071e4](the-whole-marc-night.md) | peak disk, TB |
| --- | --- | --- | --- | --- | --- |
| load | 557 | 17 | 12.3 | 379 s; 8.6 | 1.6 |
| **job** | **542** | **27** | 34.4 | 234 s; 14.9 | 4.0 |
| entities | 97 | 3 | 3.3 | 67 s; 2.5 | 2.5 |
| publish | 104 | not counted | 7.2 | 45 s; 2.4 | 2.7 |

The limits are estimates of the least processor time for a record: 8 µs to load it, 12 in the job and 1.5 for its entity, spread over all cores that take part.
They add up one pass of each parse, hash, cipher and copy at one core's measured rate, and [the job's own limits](roofline-of-a-marc-job.md). They leave the tables out. So the job is 20 times its limit.

The two visits do not compare well. The preset and the search index have grown, the machines were others, and their hosts denied the VMs 9% of their time during this job.
The load also shares its cores with the generator, and all traffic goes through tunnels that use the same cores.

## The table

Times are seconds from the start of the step. *Half*, *90%* and *last* say when so many of the machines had finished the phase. Stages overlap.
The shares of the cores are measured from `/proc`, from the phase's start to its 90%. *Sending* is the kernel, the tunnels and the time that the host denied, in about equal parts. In the load it includes the generator and the client.
The shares of the tasks' time come from the nodes' logs. Their rest is spent queued for a thread.

| phase | start | half | 90% | last | cores, %: computing; sending; disk; idle | tasks, %: computing; fetching partitions; reading; saving | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | 0 | 340 | 453 | **557** | 18; 55; 0; 27 | | Not traced. Each machine piped a fixed share, so none could help another. |
| job: sample | 0 | 2 | 3 | **8** | 42; 14; 3; 41 | 70; 0; 28; 0 | A slower machine, with slow reads |
| keys | 8 | 72 | 73 | 75 | 76; 15; 0; 8 | 51; 0; 3; 0 | A slower machine: 33 tasks for 46 |
| gather | 76 | 83 | 84 | 84 | 14; 24; 0; 61 | 16; 66; 0; 14 | Waiting for others' partitions |
| count | 84 | 162 | 163 | 165 | 33; 38; 1; 29 | 20; 77; 0; 0 | A slower machine. A fault also fell here: one node counted as down. |
| tiles | 111 | 168 | 171 | 228 | 41; 27; 1; 31 | 61; 0; 7; 7 | A task of 0.1 s that started late, beside the second keys stage. Nothing waited for it. |
| keys again | 166 | 233 | 237 | 239 | 73; 15; 1; 11 | 51; 0; 3; 0 | A fault: the machine's disk stalled, and a read took 25 s. |
| count again | 238 | 282 | 283 | 286 | 26; 52; 1; 20 | 28; 69; 0; 0 | A slower machine |
| late entries | 287 | 305 | 308 | **319** | 21; 50; 1; 28 | 30; 64; 0; 0 | Waiting 14 s for one partition |
| light | 321 | 450 | 479 | 515 | 41; 50; 1; 8 | 43; 32; 0; 1 | More work: 19 tasks for 16. The tables filled the wait. |
| tables | 353 | 513 | 519 | 523 | 44; 47; 1; 9 | 47; 5; 4; 17 | No machine stands out. |
| the leader alone | 523 | | | **542** | | | Not traced; the commit took 12 s of it. |
| entities: scan | 0 | 4 | 5 | **15** | 45; 16; 2; 37 | 86; 0; 14; 0 | One task read for 10 s. |
| contract | 15 | 21 | 21 | 25 | 38; 36; 0; 26 | 33; 55; 0; 0 | Three short levels follow the first. |
| members and records | 26 | 47 | 48 | 51 | 50; 33; 1; 17 | 43; 12; 13; 0 | More work: 29 tasks for 24 |
| split, sparse | 55 | 61 | 62 | **72** | 12; 59; 0; 29 | 0; 100; 0; 0 | More work: one component takes one thread 12 s. |
| split | 72 | 81 | 82 | 84 | 31; 50; 0; 19 | 36; 50; 0; 0 | No machine stands out. |
| save | 84 | 89 | 89 | 91 | 30; 44; 0; 26 | 34; 45; 0; 10 | Waiting for partitions |
| publish: index of words | 0 | 61 | 78 | **92** | 69; 22; 0; 9 | 52; 0; 2; 2 | Tasks of 17 s are too long to share out. |
| save | 74 | 85 | 87 | 88 | 36; 48; 0; 16 | 40; 29; 0; 18 | No machine stands out. |

Where one row stands for several stages, its shares are those of the longest.

| single requests | typical | slowest 1% from |
| --- | --- | --- |
| `entity`: 3,300 look-ups of 30 records, one at a time through each of 11 nodes, just after the publication | 38 ms | 101 ms |

## What follows from it

| finding | size | remedy |
| --- | --- | --- |
| Work that was done twice | 120 s, and 8.8 of the job's 34.4 core-hours | Below |
| Small blocks and the keys stage | 43,000 and 25,000 s of the tasks' computing, of 110,000 without the repeat | Fewer steps for a record |
| The tables | 20,000 s, which is 22% on top of the rest. Local runs had shown 8 to 14%. | Fewer bytes and steps |
| The exchange | Each worker sent 11 GB. In its stages, sending took as much of the cores as computing, or more. | Fewer trips for a record. A real network would charge less. |
| The search index | 80% of the first publication's computing | Fewer steps for a word |
| The leader alone, and single slow reads | About 45 s of the 740 from job to publication | Hedged reads. The leader's part needs a profile. |

## Three blocks that cost two minutes

The count reported three blocks as too large to stay whole. So the job listed their keys, and ran the keys stage and the count again, for all 900 million records.

The limit on a whole block was that on a *group* of blocks, 24 MiB, which is chosen for speed. A task on these nodes could have held many times as much.
The three had ten sub-blocks together, so about 12,000 members each. We infer that the list of 1,024 big keys was full, and that they stood just beyond it. The logs do not name them.
Smaller nights cannot show this, as their lists have room.

| option | verdict |
| --- | --- |
| A longer list | Each key adds 9,292 cells to the matrix on the leader, and the next larger catalogue would fill that list too. Not built. |
| Split a missed block where it was counted | A second way to split, which [was rejected before](count-first.md#a-block-that-the-sample-missed). Not built. |
| **A limit of its own for a block: a third of the task's memory, up to 256 MiB** | Small nodes already lived by that third. `SkewTest` shows a second round without the change, and none with it. |

A block of over 65,536 members that the list lacks still costs a second round. That needs over 1,024 blocks of such a size.

## Wrong guesses

- We expected the tables to be the news, and the rest to repeat the last visit.
- We allowed 130 core-hours. The visit took 189, of which 50 went into starting and warming the nodes. A round of small changes was planned, and left out to save the rest.

## The night again

Commit 2d3d63567 ran once on 200 such VMs, of which 192 were workers, without waiting for a warm-up. It has the mend, and [the cheaper night](cost-of-the-first-night.md).
The pair count and the 600 sampled pairs were right again. The limits are counted as above. [The day](the-day-on-real-machines.md) followed, and has the single requests.

| step | seconds | limit, seconds | the nodes' core-hours | before | peak disk, TB | before |
| --- | --- | --- | --- | --- | --- | --- |
| load | 489 | 18 | 10.7 | 12.3 | 1.04 | 1.6 |
| **job** | **301** | **28** | 18.4 | 34.4 | 2.36 | 4.0 |
| entities | 84 | 4 | 3.2 | 3.3 | 1.87 | 2.5 |
| publish | 78 | not counted | 4.4 | 7.2 | 2.04 | 2.7 |

| phase | start | half | 90% | last | cores, %: computing; sending; disk; idle | tasks, %: computing; fetching partitions; reading; saving | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | 0 | 270 | 345 | **489** | 22; 56; 0; 21 | | Each machine piped a fixed share. The last was also the slowest in the count. |
| job: sample | 0 | 3 | 3 | **7** | 46; 11; 1; 42 | 77; 0; 21; 0 | A slower machine: 7.9 s of computing for 3.2 |
| keys | 7 | 61 | 62 | 62 | 77; 15; 0; 8 | 51; 0; 2; 0 | No machine stands out. |
| gather | 63 | 65 | 66 | 66 | 24; 32; 0; 44 | 18; 71; 0; 9 | A slower machine |
| count | 66 | 98 | 101 | **107** | 34; 53; 0; 13 | 35; 58; 0; 0 | A slower machine: 62 s of computing for 43 |
| tiles | 86 | 124 | 125 | 128 | 43; 44; 0; 12 | 51; 0; 4; 6 | A slower machine. Nothing waited for it. |
| late entries | 108 | 124 | 127 | **134** | 27; 47; 1; 25 | 30; 65; 0; 0 | Waiting 7 s for one partition |
| light | 136 | 238 | 241 | 243 | 37; 52; 1; 11 | 43; 32; 0; 1 | No machine stands out. |
| tables | 244 | 288 | 290 | 294 | 41; 46; 1; 12 | 46; 5; 4; 20 | A slower machine |
| the leader alone | 294 | | | **301** | | | Not traced |
| entities: scan and contract | 0 | 10 | 10 | 14 | 44; 34; 0; 22 | 40; 40; 0; 0 | Three short levels follow the first. |
| members and records | 14 | 34 | 35 | 38 | 53; 28; 0; 18 | 44; 13; 10; 0 | More work: 32 tasks for 27 |
| split, sparse | 42 | 47 | 48 | **60** | 12; 57; 0; 31 | 1; 99; 0; 0 | More work: one component takes one thread 12 s. |
| split and save | 60 | 80 | 81 | 82 | 37; 40; 0; 22 | 41; 27; 0; 15 | No machine stands out. |
| publish: index of words | 0 | 37 | 48 | 53 | 66; 23; 0; 10 | 50; 0; 3; 4 | Slow reads |
| save | 50 | 59 | 60 | **74** | 33; 48; 0; 19 | 40; 30; 0; 17 | More work: one machine had 33 tasks for 10. |

**The machines are still busy, and the job is 11 times its limit.** Its cores idled 13% of the time, and its tails add up to about 25 s.
The first pass ran once, so the inferred cause of the repeat was right. From files to entities the night took 32.2 core-hours, where 0.6.0 took 26 without any tables. Its peak disk is 0.72 of that release's.

What stands in the way: the tasks computed for 31,000 s in small blocks, 20,000 in the keys stage and 14,000 in the tables, of 82,000. Each worker still sends 9.5 GB, and in those stages the kernel and the tunnels take more of the cores than the node.
