# What a record costs outside the tiles

This follows [roofline-of-a-marc-job](roofline-of-a-marc-job.md), which ended on a flat profile. The aims were 12 processor seconds for the real records' job, 8.3 for their load, and 32 µs a record for the MARC night.
**The load meets its aim on nodes that have warmed up. The job takes 17.7 s and the night 58 µs, so both miss theirs.**

## Method

Figures marked *quiet* are medians of three runs in turn on the quiet VM, and [Benchmarks](../docs/benchmarks.md) has their ranges. All others come from four cores of a busy VM, which ran about half as fast.
There the same job took 73 s and then 108, so variants ran at the same time on the same cores, mostly once. The *stand-in* is one process with a node's options, which runs jobs through the Java library.

## What is compiled in a "warm" job, and why

The JVM's log of compilations, in the stand-in. The real records followed 90,000 generated ones.

| optimized compilations | first job | real records | 180,000 more generated ones |
| --- | --- | --- | --- |
| Methods that are compiled for the first time | 916 | 223 | 153 |
| Again, after a branch that had never been taken | 135 | 127 | 39 |
| A single loop, in the middle of a call | 102 | 44 | 44 |

I had expected new branches to be nearly all of it. They are a third. Most methods had simply not run often enough. On a cluster that is worse: a method needs 25,000 calls, and each of five nodes has seen 18,000 records.
The node's own warm-up had five short fields. So it never ran most normalizers, the code of large records or keys first, and its MARC had seven plain fields.

The third row is paid twice. A normalizer loops over 430 rows a call, so its loop is hot long before its calls are many. The JVM compiles the loop, and then the whole method.

| in the stand-in: seconds, with the optimizing compiler's in brackets | warm-up | a first job of 18,000 | the real records' load | their job |
| --- | --- | --- | --- | --- |
| Only the scorer's drill | 8.3 (3.1) | 11.3 (3.2) | 6.5 | 14.6 (4.0) |
| Twenty rounds of made-up MARC (cdc324cf) | 42.5 (14.9) | 4.7 (1.1) | 4.6 | 10.7 (2.1) |
| That, and a method is optimized after ten calls if its loops are hot (fd85ba7b) | 41.4 (13.9) | 4.1 (0.8) | 5.0 | 11.2 (1.9), profiled |
| Both, and the JVM's usual thresholds (not kept) | 41.6 (16.8) | 4.3 (1.5) | 4.8 | 11.0 (2.3) |

The second change alone took the compiler from 7.3, 3.7 and 2.3 s in the first table's three jobs to 6.1, 3.3 and 1.5. `dedupe` has it too, and gains 4 to 5% on both kinds of record.

The made-up records come from a small grammar, and their job has each of the normalizers. They are not the generator's records, and the job is not the preset, so that no benchmark trains on its own input.
Real records still took 70 new branches. Random slips and oddities in the fields (becc5874) were meant to cure that. The quiet runs before and after show 3.9 and 3.8 s of compiling, so they gained little.

**This moves work, and does not remove it.** Five nodes' start rose from 304 to 360 s (quiet), and their first two jobs and loads fell by about 30 s together.
We kept it because the start's time is idle time, and the job's is not. A load and a job on 1,000 records took the same time with and without it, six times each in a node's first 45 s.

| option that was not kept | result |
| --- | --- |
| An AOT cache with method profiles from a real run | The JVM writes no cache, because the run has used the vector module. [first-job](first-job.md) has a way round that, whose best case lost to the warm-up. |
| The JVM's own limits for inlining | Warm tasks took the same time, 13.1 s. The compiler took 14.6 s in the first job instead of 8.8. |
| No traps | The compiler took 2.8 s for the real records instead of 3.7. It still ruins the Jaro kernels, by the earlier trial. |
| A young generation of 12 MiB, to keep new arrays in the cache | The tasks were no faster, 13.8 s against 13.1, and the collector took 13.4 s against 0.4. |

So the job's 34 to 43 KB of allocation a record costs little. On a node of 12 threads, the collector took 9.8 s in the first job and 1.3 in the second. The rest is the first touch of the old generation, which ends when the heap has been used once.

## The exchange, the store and the log

The earlier entry charged these 15.5 µs a record. Much of that does not belong to the records. Idle nodes use 0.2 cores, and five nodes on four cores make a job last several times as long.
A profiler that samples with kernel events also seems to make each wake-up dearer. Without it, the threads that carry calls take 3.4 s of the real records' 17.7 (quiet), and 1.3 µs a record on a single node.

In profiles, the largest single part is the scrubber, at a tenth of a core for five nodes, and then creating and syncing files. The log takes about as much as both. None of these was changed.
A slower scrubber finds damage later, and fewer log entries lose more work with a leader, for an estimated 1% of a large job each.

## One node of many threads

Two stalls showed in a wall-clock profile of the task threads, and in the code.

**A task that needed a little more than its share stopped its whole node.** It waited to be the only task, and so did everything behind it. On a node of five threads and 2 GiB, tasks waited 11.9 s for memory in a job of 39 s.
Such a task now waits for a few shares (5c8b99c9). It gives its share back first, as before, so no two tasks wait for each other. What it has filled is then covered by no reservation.
So a task is enlarged only once, and a semaphore bounds all enlarged tasks until they end. Letting a task grow without waiting was not built, as several huge blocks could then fill the heap together.

**Spilled partitions were read two kilobytes at a time.** A sorted block has that much of each bucket, and a task read bucket by bucket. A remote reader always got a shard's range in one piece, so five nodes hid most of it.
From the page cache those reads took 0.9 µs a record. A task now reads as many buckets at once as a sixteenth of its memory holds (7ab5095d). The window matters most on a disk.

Each mend was switched off by itself, on a node of eight threads and 1,500 MiB with 540,000 records. These are single runs of a warm job, one after another.
For the last column, a script dropped the scratch files from the page cache ten times a second.

| wall-clock seconds, with processor seconds in brackets | from the page cache | from the disk |
| --- | --- | --- |
| Both mends | 10.0 (33.9) | 11.3 (34.7) |
| Without the window | 10.6 (36.4) | 17.6 (42.4) |
| Without enlarged tasks | 10.2 (34.5) | |

By then the tiles kept their long lists packed, so probably few tasks outgrew their share.

| quiet; before and after | job's seconds | wall | busy cores |
| --- | --- | --- | --- |
| 16 threads, 6 GiB, 2.7 million records: the warm-up and the window | 175; 175 | 15.0; 14.8 | 11.6; 11.8 |
| 12 threads, 3 GiB, 1.8 million records: all changes | 116; 105 | 12.0; 10.8 | 9.7; 9.7 |

The ranges overlap in both rows, so neither mend shows there. The page cache held all scratch files. Inside the long stages, 10 to 11.3 of the twelve cores are busy. The wall time also has the client's start, the plans and the commit.
Collections take about 0.4 s of it. Nodes of 30 threads, and two large nodes, were not timed.

## Smaller changes

| change | gain by itself |
| --- | --- |
| A list's later values leave out the ending that they repeat (a1aa6ae1) | The night's peak disk fell from 3,966 to 3,297 MB (quiet). The pair code took 0.45 s for 180,000 records instead of 0.75, and turning rows 0.77 instead of 0.58. |
| Words of small blocks are hashed, and numbered only if a pair stays open (c03ec632) | 0.26 s of the real job became 0.17 and 0.21. Nothing showed on 180,000 of the night. |
| Prefixed OCLC numbers, ISBNs from 979 on and scripts without signs skip the patterns (e4f0ab51) | 0.6 µs a record of the night, and nothing on the real records |
| A batch of one chunk starts no thread (ea3a09cf) | 4,000 sources of 32 records took 27.9 and 22.4 s, beside 27.7 and 23.6 for 0.5.0. They had taken 1.3 to 1.5 times as long. Starting threads had been 1.1 of the reading thread's 9.7 s. |
| The parsed job stays in a full cache (3850c156) | Not timed |

On nodes without a warm-up, the real job fell from 28.5 to 24.4 s (quiet), but its load rose from 12.4 to 14.4. The new thresholds are not the cause: in the stand-in that load took 6.1 and 6.2 s without them, and 6.1 and 6.4 with them.
Another node's longer warm-up shared those cores, which may explain it.

## The limit that was met

| the real job on five warmed nodes, quiet | before | after | limit |
| --- | --- | --- | --- |
| Tasks | 10.5 | 8.3 | 1.3, at 10 µs a record |
| Compilers | 8.5 | 3.8 | 0 |
| Calls and the store | 2.9 | 3.4 | about 0.3 |
| All | 24.0 | 17.7 | |

No method of the keys stage or of the light tasks has a tenth of its stage. The largest is the pair code, which spares the disk and the network three bytes in eight.
The preset derives 63 fields in 264 steps, and each step is a pass of scalar Java over short values. So the limit is the number of instructions, and neither memory nor inlining.
Halving it needs a job with fewer derived fields, or one pass for a whole chain of normalizers, which would tie them to each other.
