# The roofline of a whole MARC job

This follows [cost-of-real-records](cost-of-real-records.md), whose stages were each measured alone, and added up to under half of a job.

## Method

async-profiler sampled all threads of all nodes, with the kernel, the collector and the method behind each compilation. Nodes had two threads and 2 GiB, and the job was the preset of 0.5.0.
Five nodes shared four cores of a 32-core VM whose load ran from 15 to 165. Equal work differed by up to a third, and most figures are single runs. **No quiet machine was measured.**
Where a change left the keys stage alone, that stage is the yardstick.

## Where the time goes

The MARC night, in µs a record. The limits are estimates, regrouped from each stage's own entry. That of the exchange and the store is a guess.

| work | scale 0.001, before | scale 0.003, after | limit | distance before; after |
| --- | --- | --- | --- | --- |
| Sample, read, normalize, keys and entries | 17.9 | 18.1 | 5 | 3.6; 3.6 |
| Count and late entries | 2.2 | 2.9 | 0.6 | 4; 5 |
| Small and middle blocks, with decoding | 14.2 | 13.6 | 3.8 | 3.7; 3.6 |
| Gathering and preparing sub-blocks | 9.1 | 6.9 | falls with the scale | |
| Tiles, 740 pairs a record | 14.2 | 10.3 | 1.8 | 8; 6 |
| Exchange, store, log and membership | 22.3 | 15.5 | 1 | 22; 16 |
| Collector | 6.4 | 3.8 | | |
| Compilers | 22.3 | 10.0 | falls with the scale | |
| **All samples** | **109** | **81** | **12** | **9; 7** |
| **The processes' own count** | **120** | **87** | | |

The two columns differ mostly by their scale, and the larger job spills. They are no measure of the changes below.

One warm node of four threads and 12 GiB, with one copy of each file, took 75 s at scale 0.002, or 42 µs a record. In proportion, the night takes 10.4 core-hours on that node and 22 on the five.
**The aim of 8 is missed.** Both figures hold costs that do not grow with the night, and neither holds those that only a full night has.

The same five nodes ran the real records in 28.9 s after generated ones, and in 12.5 s four jobs later. So over half of a short "warm" job is compiling, slow code that waits for it, and the first touch of the heap.

## What each change gains

| change | gain by itself |
| --- | --- |
| Sixteen tiles for each worker, not for each thread, and tasks of at least 0.2 s where the job allows (8a03090e) | Timed together with the next row and part of the one after: the real records 28.9 to 23.6 s, of which the first run was profiled, and scale 0.001 from 108 to 96 s. Results are 5 to 10% smaller. |
| The scrubber asks once for the disk's block size (1b87db1a) | 0.6 of 98 s in the profile |
| Words are numbered in place, and a Bloom filter comes before each table (3a233c34) | The join of long lists fell from 14% of the tiles' scoring to under 10%, and that of first words from 9% to under 6%. |
| Readings that differ in their first word share the rest's split; room in one step (0688b193) | Numbering words fell from 56% of preparing a sub-block's indexes to 41%, together with the row above. |
| Large records are gathered without a sample (201219f0) | The sample had been a fifth of gathering the real records. |
| A large patch is scored in bands that stay in the cache (0febd169) | On nodes of 512 MiB, preparing fell from 15.7 to 13.2 s and the collector from 24.9 to 19.3, while the yardstick rose by a sixth. Nothing on 2 GiB at scale 0.003, whose patches seem to fit. In a model of a cache for 7 of 30 sub-blocks, a tile prepares under 0.3 of them instead of over 0.9. |
| A batch of small blocks enters the window at once (5bc95657) | The old method was the largest compilation, at 1.7 s on five nodes. The new one was not timed. |

## Together

`benchmarks/cost.py` ran a3954906 and 1d6cf55d at the same time on the same four cores, once. The later commit also stores key hashes for the next night. All checksums were equal.

| job, in processor seconds | before | after | after, in another run with 3 GiB | aim |
| --- | --- | --- | --- | --- |
| A new cluster's first | 45.5 | 47.3 | 40.0 | |
| The real records | 27.8 | 23.7 | 27.5 | 12 |
| 40,000 varied titles | 29.4 | 20.0 | 24.3 | 13 |
| 120,000 of one title | 38.9 | 35.9 | 33.4 | 34 |

## Options for the JVM: none was kept

One node ran 27,000 generated records and then the real ones. With today's options, that second job took 9.7 to 11.8 s, of which the optimizing compiler had 2.3 to 2.8.

| option | job; compiler | verdict |
| --- | --- | --- |
| No traps (`PerMethodTrapLimit=0`) | 8.4 and 10.2; 1.4 and 1.6 | The Jaro kernels put their vectors on the heap, and the five-field night took 96 s instead of 20. |
| Half the inlining sizes | 9.6 and 10.1; 1.6 | The five-field night took 2 to 6% longer. |
| Loops are optimized only after five million rounds | 10.0 and 11.4; 1.9 and 2.4 | 5 to 6% longer there |
| Both | 10.9; 1.4 | 10 to 17% longer there |
| Fewer loop optimizations, four kinds | 10.3 to 11.3; 2.0 to 2.3 | No gain |
| The JVM's usual thresholds | 10.5; 2.9 | No gain |
| No branch profiles | 10.1; 2.7 | No gain |

I also guessed that full collections throw away the compiled code of a stage that has paused. The JVM's log shows that they do not, on nodes of 2 GiB.

## Large and small nodes

On the node of 12 GiB, the collector took 10.2 of 91 s in the first job and 2.5 of 75 in the second. No pause passed 0.3 s.
Starting with the whole heap and promoting objects at once made the first job worse: 15.1 of 96 s. In profiles of smaller nodes, the collector's largest part is the kernel clearing new pages.
So the stalls seem to come from the first touch of memory, not from resizing. Nodes of more than four threads were not measured.

Nodes of 512 MiB took 107 s at scale 0.0003, where those of 2 GiB took 54. Their sub-blocks of map sheets have an estimated 200 rows, and their cache holds only a few.
On 2 GiB, ten times those records cost 87 µs each instead of 198, although they spill. Fixed costs rule the smaller job, so that says little about larger ones.

## The limit that was met

No routine has over 3% of the tasks' time any more. The largest are Zstandard, the edit kernel and the pair code.
The job allocated 47 KB a record at scale 0.001, and many of the remaining samples are cache misses. A further factor needs fewer derived bytes for each record, and fewer files for each task. Each costs three synced copies.

The five-field night is as flat. At scale 0.01 it took 70 s: tiles 21, light blocks 13, keys 11, count 4, and all else 21. Its code was not changed, and it was not compared with 0.5.0.
