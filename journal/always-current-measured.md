# Always current, measured

## The question

Rounds, `follow` and small loads were built on overloaded cores, where only counts are firm. Do they meet their targets on nine million records?

**A round of one record no longer grows with the catalogue, and the day at 50 changes a second stays within 10 s. But a change costs so much that 200 a second are too many, and a large dump holds all small changes up.**
That was before rounds overlapped. [The release](#release-080) manages 500 a second, and 2,000 only in a burst.

## The runs

All used `benchmarks/current.sh` and five local nodes, on VMs of 32 AMD EPYC cores. A sync took 0.36 ms there, and the disk wrote 404 MB/s.
**No run was repeated under equal conditions, and old and new did not run in turn.** Ranges are over five rounds of one run. The VMs' host was busy, most of all in B.

| run | records | cores; threads and heap of a node | processor seconds used; denied by the host | answers |
| --- | --- | --- | --- | --- |
| A | 9 million | 32; 6, 12 GiB | 3,791; 67 | **The day stalled for good.** Not checked. |
| B | 9 million | 32; 6, 12 GiB | 6,369; 3,781 | Records' last changes and look-ups passed. Time ran out in the first full job. |
| C and 0.7.0, side by side | 180,000 | 16 each; 6, 6 GiB | 1,787; 160 | Right |
| D | 9 million | 24; 6, 12 GiB | 7,919; 1,320, with E | Right: 260,000 look-ups, 13,000 matches, and the last publication against a full job |
| E, beside D | 180,000 | 8; 2, 2 GiB | | Right, also an earlier publication |

A to D wrote debug logs, and warmed up with 20 rounds and a day of 20 s. E did not warm up. A also ran a sampling profiler.
From B on, the wait for quiet nodes was cut off after 10 to 16 s. That happened around B's day of 500 changes a second and around both kills, so those costs may be too low.

A lacked the commit "Let a task that waits for a kept value give up its permit", which mends a deadlock with the same signs: no warning, and idle cores. No later run stalled. We took no thread dump, so that cause is inferred.

D and E were these commands:

```sh
benchmarks/current.sh --scale 0.01 --threads 6 --memory 12g --warm 20 --samples 0 --sizes 1 --repeats 5 rounds \
  then --seconds 40 --dump-every 0 day then --seconds 20 --changes 200 day \
  then --seconds 10 --changes 0 --look-ups 20000 --matches 0 day then --look-ups 0 --matches 1000 day
benchmarks/current.sh --warm 0 --rounds 2250 --every 250 chain \
  then --seconds 20 --look-ups 200 --matches 10 --dump-every 0 --kill-at 8 day
```

### A round of one record

| run | seconds | processor seconds | log entries |
| --- | --- | --- | --- |
| 0.7.0, 180,000 | 1.15 (1.04-1.26) | 4.69 (4.29-6.15) | 168 (148-186) |
| C, 180,000 | 0.48 (0.25-0.64) | 1.73 (1.26-4.00) | 10 (9-25) |
| A, 9 million | 0.26 (0.25-0.33) | 1.02 (0.78-1.11) | 10 |
| B, 9 million | 0.50 (0.35-0.64) | 1.57 (1.37-1.88) | 10 |
| D, 9 million | 0.29 (0.27-0.40) | 0.91 (0.76-1.33) | 10 (9-10) |

The small catalogue is the slower one. Its nodes had done far less work, so we suspect cold code; two compactions also fell among its rounds. So the ratio of costs, 0.5, shows only that size matters less than warmth.

E's chain ran 2,250 rounds, until time ran out. Up to round 1,500, D loaded and ran full jobs on the same disk.

| 250 rounds up to | 250 | 500 | 750 | 1,000 | 1,250 | 1,500 | 1,750 | 2,000 | 2,250 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean seconds | 0.38 | 0.24 | 0.29 | 0.19 | 0.33 | 0.17 | 0.13 | 0.15 | 0.20 |
| processor seconds each | 1.06 | 0.64 | 0.70 | 0.53 | 0.75 | 0.43 | 0.36 | 0.41 | 0.57 |
| stored copies | 1,545 | 1,932 | 1,606 | 1,945 | 1,891 | 2,028 | 1,739 | 2,052 | 2,013 |

### Days

Each had 1,000 look-ups and 50 matches a second, but E a fifth of that. Pairs of figures are the median, and where the slowest 1% begins.

| run | changes a second | seconds | published, s | within 10 s | publications | `entity`, ms | `match`, ms | processor seconds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| C | 50 | 15 | 4.3; 8.3 | 100% | 8 | 19; 2,029 | 48; 2,128 | 142 |
| D | 50 | 40 | 3.4; 6.7 | 100% | 23 | 13; 72 | 30; 245 | 415 |
| D | 200 | 20 | 9.3; 13.8 | 62% | 6 | 12; 54 | 27; 109 | 270 |
| B, with a dump of 7,276 changes, which took 37 s | 50 | 40 | 5.6; 40.5 | 50% | 18 | 20; 120 | 43; 269 | 493 |
| B | 500 | 15 | 37; 45 | 5% | 4 | 23; 222 | 47; 265 | 418 |
| B | 2,000 | 15 | 53; 61 | 0% | 3 | 19; 179 | 40; 277 | 518 |
| B, the leader and another node killed | 50 | 20 | 8.7; 19.2 | 60% | 8 | 6; 324 | 18; 390 | 192 |
| E, the same | 50 | 20 | 1.7; 5.3 | 100% | 19 | 7; 629 | 35; 1,020 | 115 |

The longest waits after the kills were 19.3 s and 5.8 s, and healing ended after 18.2 s and 6.1 s. In B the disk took 410 MB/s over that whole day, which is what a plain write reached on A's VM. So that wait is the disk's.

In B, a round of 9,000 changes, or 0.1%, took 28 s and 162 processor seconds with its loads. That is 11% of the first job, entities and publication, which took 1,444. Those took 1,111 in A and 1,342 in D.

D also had ten seconds of each read alone, and all were answered.

| read | sent a second | ms | processor ms each | so on ten cores, a second |
| --- | --- | --- | --- | --- |
| `entity` | 20,000 | 4.3; 218 | 0.64 | about 15,600 |
| `match` | 1,000 | 11.7; 52 | 12.3 | about 810 |

## Where the time goes

The cores are from `/proc/stat`. They include the client, and in D also the 2.5 cores of E. The kernel's time stands for sending. Waiting includes what the host denied. The counters add up to more than 32.

| day | computing | sending | disk | waiting | written, MB/s | sent, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| D, 50 changes a second | 7.8 | 3.8 | 0.6 | 23.9 | 9 | 38 |
| D, 200 | 7.5 | 3.7 | 0.5 | 22.6 | 26 | 87 |
| B, 2,000 | 5.2 | 2.8 | 0.2 | 26.2 | 14 | 89 |
| B, the kill | 4.4 | 2.8 | 8.6 | 17.3 | 410 | 412 |

**Even far behind, most cores wait.** One round runs at a time, as a row of stages. The nodes' logs give these milliseconds for a round:

| round | job; entities; publication, medians | tasks' computing | longest stages, means |
| --- | --- | --- | --- |
| D, one record | 76; 40; 58 | 73 | The three commits 39, tiles 18, repair 14 |
| D, 88 changes | 1,003; 188; 513 | 4,309 | `change-tiles` 329, `content-look-up` 286, `change-keys` 178, `repair` 144 |
| D, 640 changes | 1,797; 691; 2,041 | 19,787 | `index-words` 826, `content-look-up` 676, `change-keys` 528, `change-tiles` 376 |
| B, 10,000 changes | 6,868; 6,564; 6,020 | 89,093 | `group` 6,834, `content-look-up` 3,785, `change-keys` 1,901, `repair` 1,286 |

- The limit of a round of one record is its 14 syncs, or 5 ms, and about 25 ms of computing. Of its 289 ms, 115 lie outside the three runs: the load, the swap and the reader's poll.
- A change costs the tasks 49, 31 and 9 ms of computing in the last three rows, with compactions. 2,000 a second on 32 cores allow 16 ms for everything. We had expected 4 ms for the job and 6 for the publication.
- A change waits for the round in progress and then for its own. So slow rounds gather more changes, and get slower.

## The best next designs

None is built or measured.

| cause | design |
| --- | --- |
| `group` is one task, which took about 11 s in the dump's day and 7.7 s for 9,000 changes. | Look the touched records up on all workers, and leave only the union of their groups to one. |
| `content-look-up` decodes a segment for each edited record. | A table of the published records' digests |
| A round's own publication ran `index-words`, for 5 s in a day of 20 s. | Index beside the rounds, as the folds do. |
| `change-keys` took 13 s in the dump's day. | It needs a profile first. |
| The three runs take turns, on a third of the cores. | [Overlapping rounds](standing-orders.md#overlapping-rounds) were judged by the wait alone. With idle cores they could raise the rate. |
| Five nodes on one disk heal two fifths of all copies. | Only more machines shorten that. |

## What went wrong in measuring

- The first run spent seven minutes on the stall, as the benchmark waits an hour for a publication.
- The second tried every rate before any check, and ran out of time. The third skipped steps after a deadline, and so reached its checks.

## Release 0.8.0

The [manual](../docs/benchmarks.md#rounds-on-one-machine) has the runs in turn with 0.7.0, and the command of G. F and G each ran once on nine million records and a quiet VM of 32 cores, and every answer was right. The host denied them 14 and 73 processor seconds.
F was commit b604d7529, and G commit 302766394.

```sh
benchmarks/current.sh --scale 0.01 --threads 6 --memory 12g --warm 20 --samples 0 --quiet-within 10 --sizes 1 --repeats 7 rounds \
  then --seconds 30 --dump-every 0 day then --dump-every 30 day then --sizes 9000 --repeats 3 rounds \
  then --dump-every 0 --seconds 20 --changes 500 day then --changes 1000 day then --changes 2000 day \
  then --seconds 8 --changes 0 --look-ups 20000 --matches 0 day then --look-ups 0 --matches 1000 day then --sizes 1 --repeats 7 rounds
```

| run, in order | changes a second | seconds | published, s: median; slowest 1% from | within 10 s | busy cores | written, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| F | 50 | 30 | 0.42; 1.05 | 100% | 9.3 | 10 |
| F, with a dump of 4,149 changes that took 3.2 s | 50 | 30 | 0.33; 2.9 | 100% | 8.6 | 12 |
| F | 500 | 20 | 1.3; 2.0 | 100% | 20.7 | 194 |
| F | 1,000 | 20 | 7.5; 12.8 | 72% | 22.1 | 165 |
| F | 2,000 | 20 | 5.6; 7.9 | 100% | 23.2 | 63 |
| G | 50 | 30 | 0.43; 1.18 | 100% | 10.4 | 17 |
| G, with a dump of 3,660 changes that took 2.8 s | 50 | 30 | 0.33; 2.6 | 100% | 9.1 | 21 |
| G | 2,000 | 40 | 17; 24 | 16% | 20.8 | 259 |
| G, the leader and another node killed | 50 | 25 | 3.0; 10.6 | 95% | 12.7 | 547 |

- **A day of 20 s flatters a high rate.** F passed at 2,000 a second just after it had failed at 1,000. Both misses came while far more was written than in the pass at 2,000, and the nodes stayed busy after those days. We suspect folds or a new base, but kept no logs.
- In G even saving slowed down at that rate: its slowest 1% began at 4.4 s, against 0.5 s in F.
- G's kill followed its heaviest day, and the nodes were not quiet around it. Healing took 13 s, and the one disk wrote faster than the plain write of the first runs.
- Small changes still wait for a dump's round: the slowest took as long as the dump.
- F's round of one record took 0.19 s (0.18-0.30) and 0.71 processor seconds. Its three rounds of 9,000 changes took 4.2 s (4.1-7.0) and 71 processor seconds (67-113), against 1,099 for the first job, entities and publication. The wait for quiet nodes was cut off once, so a cost may be too low.
- Alone and on 32 cores, 20,000 look-ups a second took 3.8 ms and 0.68 processor ms each, and 1,000 matches 10.5 ms and 11 processor ms. On ten cores that would be about 14,700 and 890 a second. The manual's lower rates are those of nodes that had just started.

The chain was `current.sh --warm 0 --samples 0 --quiet-within 10 --rounds 10000 --every 250 chain` at commit 51e8a04a7, on eight cores. Up to about round 4,000, other benchmarks used the other cores and the disk. It was ended after 13 minutes, and its last publication equalled a full job's.

| 250 rounds up to | 250 | 1,000 | 1,500 | 2,000 | 2,250 | 3,000 | 4,000 | 4,750 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mean seconds | 0.21 | 0.15 | 0.14 | 0.15 | 0.14 | 0.12 | 0.12 | 0.14 |
| processor seconds each | 0.65 | 0.41 | 0.37 | 0.40 | 0.40 | 0.34 | 0.33 | 0.38 |
| stored copies | 2,103 | 4,575 | 6,094 | 7,531 | 2,269 | 1,896 | 2,367 | 2,100 |

The copies rose for the first five minutes, and then stayed level. That looks like a new cluster's wait before it removes files, which was not checked. So the ratio to round 1,000 flatters; to round 2,250 it is 0.93.

One run on 180,000 records gave no figures: it hung past its limit of 200 s, and left no log. Probably that limit was too short, and the pipe of its output stayed open. Its repeat took 196 s, and was right.
Still open: 10,000 rounds, three runs on nine million records, and days of many minutes at 500 to 2,000 changes a second.
