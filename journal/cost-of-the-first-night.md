# The cost of the first night, with its tables

## The problem

A full job now also writes [its tables](job-tables.md), which added about 14% to its processor time and 37% to its disk. The aim was 0.80 of release 0.7.0's time from files to entities all the same, and 0.85 of its peak disk.
The [release's figures](../docs/benchmarks.md#real-records) are 0.99 and 0.83. In those runs the nodes had more threads than cores and skipped their long warm-up, so the real set cost both far more than below.

## First attempt: the time is missed, and the disk is met only where partitions spill

`benchmarks/cost.py` ran 0.7.0 and the new code in turn on a VM of 32 cores, with five nodes of five threads and 6 GiB. Matches and entities were equal. These are the nodes' processor seconds, in the order of the runs.
The host was busy during the first run of each and the second of 0.7.0, whose processors waited for it for 220 to 530 s.

| | 0.7.0 | now | medians |
| --- | --- | --- | --- |
| The MARC night at scale 0.004: load | 177, 195, 145 | 157, 133, 140 | 0.79 |
| Its job | 358, 294, 296 | 312, 268, 271 | 0.92 |
| Its entities, which now have tables too | 51, 39, 35 | 51, 42, 45 | 1.15 |
| **From files to entities** | 586, 528, 477 | 520, 442, 456 | **0.86**; the quietest runs give 0.93 |
| Peak disk, GB | 8.78, 8.73, 8.75 | 9.08, 9.08, 9.09 | 1.04 |
| 129,339 real records, from files to entities | 28.1, 33.8, 29.3 | 52.5, 31.8, 30.8 | 1.09 |
| Peak disk, MB | 212 | 261 | 1.23 |
| Start and warm-up | 422, 422, 404 | 370, 273, 262 | 0.65 |
| A new cluster's first load, job and entities, on 90,000 records | 35.9, 36.2, 38.1 | 43.5, 41.0, 40.8 | 1.13 |

On nodes that spill most partitions, as the whole night's do, the peak disk is [0.79 to 0.84](scratch-of-a-marc-job.md).

## Other jobs: the generated night is slower

These four ran side by side on eight cores each, in turn with 0.7.0, and their answers were not compared. The clusters had five nodes of two threads, which skip the warm-up there and first ran a smaller input.

| processor seconds | 0.7.0 | now | medians |
| --- | --- | --- | --- |
| The generated night at scale 0.002: load | 13.4, 12.3, 12.7 | 10.8, 10.3, 10.8 | 0.85 |
| Its job | 32.1, 33.0, 31.6 | 38.9, 41.7, 38.6 | **1.21** |
| Its entities | 9.6, 10.3, 10.5 | 12.0, 12.3, 12.5 | 1.19 |
| The job on a giant of 40,000 varied titles | 24.6, 24.0, 23.1 | 22.9, 24.3, 24.5 | 1.01 |
| `dedupe` of 579,000 MARC records | 158, 140, 138 | 109, 118, 109 | 0.78 |
| The same with `merged.mrc` | 202, 179, 177 | 147, 152, 148 | 0.83 |
| Its memory in GB, under a heap of 12 | 8.7, 9.6, 8.4 | 7.3, 7.4, 7.6 | 0.84 |

The generated night was not to get slower, and takes 1.12 times as long in all. The likely cause is the tables, which cost small records relatively more. That job was not profiled.

`dedupe` was to halve its time and memory. Merging now searches a field for its subfields once, spares most numbers a pattern, and merges an unmatched record where it is read.
The first two cut merging from 45 to 32 µs a record. The library also spills partitions beyond 384 MiB, and the young generation has an eighth of the heap. What fills the rest of the heap was not found.

## What each change gains

These are µs a record in profiles of a busy machine, so they are good to about a third.

| change | gain by itself |
| --- | --- |
| [Three readings of a numbered part](readings-of-a-part.md) | About 12 of the night's job; little on real records |
| `rows` names only the fields that a record has, and is written a column at a time. A base of `keys` is not merged with nothing. | The tables' Java code fell from 3.9 to 2.4. |
| `rows` has no lengths, and pages of 8 KiB | From 147 bytes to 126 for a real record, and from 190 to 174 for the night's. A look-up unpacks for 7 µs instead of 5. Pages of 16 KiB would save 2 to 5 bytes more. |
| `load` sends large sources to different nodes, and a busy helper is asked again later | Forwarding had cost about 3. It was not timed alone, but the load's other changes add time. |
| CRC32C instead of XXH3 for large bodies in the coverage check | At most 1.3, which XXH3 took |
| A MARC field has a set of its subfields' codes | Nothing measurable |
| [Originals grouped by tag](marc-stored-once.md) | Costs 2, and saves 23 to 50 bytes a copy |
| Six rounds of warm-up instead of twenty, with several threads | About 150 s of five nodes' start, and it costs their first steps about 5 s. Eight rounds saved one node 22 of 76 s. |

## What failed

**Options of the JVM.** Eight sets ran side by side, three times, on two commits: the usual inlining limits, limits half way, inlined copies of 0 and of 64 bytes, and less unrolling.
None made a warm load or job faster than two equal sets differed. The usual limits raised the compilers' time from 29 s to 47. With AVX2 alone, the real set's warm job took 7.5 to 8.5 s, and with AVX-512 6.4 to 8.9.

**Finding what 0.7.0 had lost against 0.6.0.** In one profile of each, on four busy cores, the real set's second job took 24.5 and 28.4 s. But unchanged stages had risen by an eighth too, and the threads that serve calls by no more.
Only the compilers and the normalizers rose more, by a quarter, where the preset has 172 fields instead of 166. No cause was found. On the quiet VM, 0.7.0 took 18.2 to 20.1 s, which is near the 17.8 s once measured for 0.6.0.

**Not built:** hashing an upload once, which saves 1 µs but changes the digest in stored receipts; fewer trips for a record, which changes who owns a pair; one prepared record; and fused normalizers, of which no step has over 0.5 µs.

## Each stage beside its limit

These are µs a record of the night. The load is from one node of four threads, and the job from one warm process with 158,703 records, so neither has copies or TLS. The limits are earlier estimates.

| work | measured | limit | what stands in the way |
| --- | --- | --- | --- |
| Load: parse and derive | 13 | 2 | 40 fields and 25 values a record, each with a mispredicted branch or two in each of four passes |
| Load: Zstandard | 6.6 | 3 | Faster levels store a quarter more. |
| Load: SHA-256 | 2.2 | 1.2 | The upload and each record are hashed. |
| Job: normalize and make keys | 14.3 | 5 | About 400 steps, each of which writes a column |
| Job: code and decode bodies | 6.5 | 1 | A title is in a dozen compared fields. |
| Job: count, late entries and partitions | 2.5 | 0.8 | |
| Job: small blocks | 3.2 | 1.5 | Words are split again for each trip. |
| Job: gather, tiles and larger blocks | 10 | 2 | Edit distances, and indexing each sub-block |
| Job: tables, with their compression | 4.5 | 1.5 | `rows` [repeats the columns](marc-stored-once.md#the-copy-that-should-go). |
| Five nodes, from files to entities | 127 | 22 | The rest is copies, TLS, the log, the collector, the compilers and the entities. |

## Second attempt: the disk is met, and the time is not

[Columns now cite their originals](columns-that-cite.md), and the tables take fewer steps. `benchmarks/cost.py` ran 0.7.0 and commit 386222cd in turn on a VM of 32 AMD EPYC cores.
The MARC clusters had five nodes of five threads and 6 GiB on 24 cores, and loaded each input with one command. The generated night ran on the other eight, while those nodes warmed up. Matches and entities were equal in the first runs, and not compared in the others.

| processor seconds | 0.7.0 | now | medians |
| --- | --- | --- | --- |
| The MARC night at scale 0.004: load | 173, 172, 171 | 157, 151, 160 | 0.91 |
| Its job | 355, 306, 304 | 307, 313, 308 | 1.01 |
| Its entities | 55, 53, 52 | 63, 68, 65 | 1.24 |
| **From files to entities** | 582, 530, 527 | 527, 532, 532 | **1.00** |
| **Peak disk, GB** | 8.76, 8.77, 8.74 | 7.24, 7.24, 7.24 | **0.83** |
| 129,339 real records, from files to entities | 31.6, 32.5, 33.2 | 33.6, 33.7, 34.2 | 1.04 |
| Peak disk, MB | 211, 212, 212 | 227, 228, 228 | 1.08 |
| The generated night at scale 0.002: load | 12.9, 14.5, 14.2 | 11.9, 12.0, 10.0 | 0.84 |
| Its job | 39.1, 44.7, 41.6 | 53.2, 52.0, 53.7 | **1.28** |
| Its entities | 13.4, 11.8, 10.4 | 15.5, 16.4, 15.1 | 1.31 |
| From files to entities | 65.4, 71.0, 66.2 | 80.6, 80.4, 78.8 | **1.21** |
| Peak disk, MB | 704 | 1,236 | 1.76 |

Every ratio of time but the real set's and the generated load's is worse than in the first attempt. The two attempts were not run side by side, so it is not known how much of that is the code, and how much the machine and the way of loading.
Citing adds about 11 s of computing to the MARC night, which is 2%, and the load's calls fell from 24 s to 18. The first attempt's 0.86 also owed much to a busy host.

The MARC job would be at about 0.88 without its stage `tables`, which takes 39 s. The generated job is 11.6 s slower, of which that stage has 6. The rest is spread over the keys stage, tiles and light blocks, beside which tables are saved and compiled: the compilers and the calls rose by 2.5 s each.
No way was found to pay for that. Its other stages were tuned long ago, and its `rows` take more bytes than its columns.

| change | gain by itself |
| --- | --- |
| Columns cite their originals | 149 bytes a copy on the night, and 87 for real records, for about 3 µs of computing |
| Pages of `rows` are compressed at level 2 | 10 bytes on the night, and 5 for real records. With pages of 8 KiB it cost 0.6 to 0.9 µs. |
| Those pages end at 7 KiB | That cost is gone, for 1 to 2.5 bytes. For a page of over 8 KiB, Zstandard seems to copy its dictionary's tables first. |
| Rows of under 200 bytes get no dictionary | The generated night's had saved 3%, and cost 0.16 µs a record and a stage of 0.3 s or more. |
| Postings have 11 bytes instead of 13, are sorted through bins, and are written as plain numbers | Not timed. Sorting and making rows had taken 0.5 µs of the generated night's 20. |
| Masks for a field's subfields, and empty rows ended at once ("List a field's subfields from a mask", reverted) | Nothing: 15.3 µs against 15.05 |

**Not built.** Hashing an upload once would save 1 µs, but both hashes must resist crafted records, and one is in stored receipts. Stubs without ids would spare the exchange about 90 bytes a record, but reports and linked sources need them.
The one-pass parser, fewer trips and one prepared record were not tried again. `dedupe` writes no tables of a job, and those of its entities take 0.5% of it. It and the warm-up were left as they were.

These are µs a record of the MARC night. The stages are medians of the runs above, with copies, TLS and the JVM, and stages that overlap share their time. Their parts are from profiles of a busy machine.

| stage | measured | limit | its largest parts |
| --- | --- | --- | --- |
| Load | 43.5 | 8 | Parsing 12, Zstandard 5, copies 5, SHA-256 2.4, citing 2 |
| Keys | 30.3 | 6 | Normalizing 13, coding bodies 4 |
| Tiles and gathering | 17.3 | 2 | Indexing sub-blocks 3.5, edit distances 2.8 |
| Light blocks | 14.9 | 2 | Scoring 6, decoding bodies 2.5 |
| Tables | 10.8 | 1.5 | Zstandard 2.5, decoding segments again 1.4, three copies |
| Counts, late entries and the rest of the job | 12.2 | 1 | The exchange |
| Entities | 18.0 | 1.5 | Normalizing the members again, and their own tables |
| From files to entities | 148 | 22 | |

## Third attempt: where the generated night's seconds are

Both versions ran the generated night at scale 0.002 side by side under async-profiler, once, on a busy machine. Each had five nodes of two threads and 1 GiB, which had run scale 0.0005 before. These are sampled processor seconds.

| | 0.7.0 | with tables | difference |
| --- | --- | --- | --- |
| **The job** | 34.2 | 37.9 | +3.7 |
| Calls, of which most of the rise sends, writes and syncs the tables' three copies, about 510 MB | 4.8 | 7.0 | +2.2 |
| Native code in tasks, nearly all Zstandard | 1.1 | 2.7 | +1.6 |
| The tables' Java code, with the sending of postings | 0 | 1.8 | +1.8 |
| Compilers | 3.3 | 4.1 | +0.8 |
| The other stages' Java code | 19.5 | 17.3 | -2.2 |
| **The entities** | 12.3 | 14.6 | +2.3 |
| Sorting and writing their two tables, against the old file and ranking | 0.7 | 2.9 | +2.2 |

So the older stages have not become slower. The seconds that seemed to be spread over them are the tables' copies and compilations, which `cost.py` charges to whatever stage runs beside them.
The tables cost about 3.5 µs a record, of which the copies are the largest part. A job of 19 µs a record cannot absorb that.

**What failed: a cheaper sorter** ("Load sorted rows ahead, and spill them as they are", reverted). `RowSorter` reads its rows in sorted order with one cache miss after another, and hashes a key again for each comparison of ties and for each spilled row.
The trial loaded 64 rows ahead, compared rows of one key without hashes, and spilled the bytes as they were. `MergedRows` changed its heap's top in place.

| `SaveEntityRows` without Zstandard, in single profiles | before | after |
| --- | --- | --- |
| Waiting for a row's first byte, with loading ahead | 0.7 | 0.2 |
| Sorting and spilling full runs | 0.7 | 0.4 |
| Sorting ties | 0.3 | 0.2 |
| In all; the lines above overlap | 2.3 | 1.4 |

The unchanged scan of the result took 2.3 and 2.4 s in those two profiles. The merge's heap and the copying of short slices as words gained too little to see.

The gain did not show on a VM of 32 AMD EPYC cores. There `benchmarks/cost.py` ran two clusters at once, each on eight cores with five nodes of two threads and 2 GiB: two of 0.7.0, in turn with one before and one after the trial. Matches and entities were equal in the first runs, and not compared in the others.

| processor seconds | 0.7.0 | before the trial, and now | with it |
| --- | --- | --- | --- |
| Load | 16.8, 14.3, 12.2, 13.5, 13.5, 14.9 | 9.9, 11.7, 11.2 | 10.3, 11.9, 11.6 |
| Job | 48.8, 49.6, 30.6, 33.2, 39.1, 36.5 | 49.5, 47.1, 45.9 | 47.4, 42.4, 43.9 |
| Entities | 13.3, 17.5, 12.1, 11.8, 11.5, 11.5 | 12.4, 11.2, 12.2 | 12.9, 13.0, 13.8 |
| From files to entities | 78.9, 81.4, 54.9, 58.5, 64.1, 62.9 | 71.8, 70.0, 69.3 | 70.6, 67.3, 69.3 |

So the night takes 1.10 of 0.7.0's time by these medians, its job 1.25 and its entities 1.02. The trial hardly touches the job, which still differs by 7%, and 0.7.0's own runs differ by half. Nothing under a tenth can be told from this.
Probably the larger nodes do not spill, and a quiet machine keeps a run in its cache. That was not checked.

**What failed: cheaper compression.** One thread packed pages of 7,200 bytes of rows, and of 4 KiB of ids, which a script had laid out like the tables'. Each cell has the stored share, and the ns for a byte.

| Zstandard | generated rows | DBLP-ACM's rows | generated ids |
| --- | --- | --- | --- |
| Level 1, as now | 0.62, 4.5 | 0.48, 6.2 | 0.32, 4.6 |
| Matches of at least 7 bytes | 0.63, 4.2 | 0.50, 5.1 | 0.31, 3.4 |
| The same with 1,024 hashes | 0.64, 3.9 | 0.52, 4.8 | 0.31, 3.6 |
| Level -1 | 0.82, 3.9 | 0.64, 4.3 | 0.51, 3.6 |
| Level -5 | 0.88, 2.3 | 0.73, 3.4 | 0.60, 3.4 |

A stored byte costs about 13 ns in its three copies. So the negative levels lose, and longer matches would win about 0.2 s of the night's 60. Neither was taken.

**The compilers have no hot spot.** On three cores they took 10 s of the job, over a thousand methods, of which the dearest took 0.4 s.

**What stands in the way.** `rows` is a second copy of the loaded fields, and only dropping it would remove most of the tables' cost. That needs segments which give one row cheaply, and so another stored format.
Writing the tables with the first later job would only move their cost into a round. In the MARC night's entities, the largest part is normalizing the members again, which 0.7.0 did too.
