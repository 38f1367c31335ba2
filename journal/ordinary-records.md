# What an ordinary MARC record costs

This follows [outside-the-tiles](outside-the-tiles.md). The MARC night projected to 16 core-hours for its job, and to 30 from files to entities. The targets are 8 and 15, or 32 and 60 µs a record.
**Both are still missed.** Deriving the fields became a fifth cheaper, but no design halved any stage.

## Method

Unless they say otherwise, the figures come from five cores of a busy VM. A stage that ran *alone* had one thread, and each piece of input counts with its best round.
Two JVMs on different cores differed by up to a tenth for equal code. Variants that ran at the same time **on one core** repeated to 1%. I found that late, so only the rows marked *paired* have it.

## The projection has the wrong mix

Big blocks shrink with the square root of the scale. At scale 0.001, 23% of the records lie in blocks of 256 or more, and pay for gathering and indexing. In the whole night far fewer do.
So I also profiled that scale's other 696,310 records by themselves. Their job took 32 µs a record in one warm process, with hardly a tile and with no network. The job's whole target is thus spent on the ordinary records.

| µs a record, before these changes | five local nodes, scale 0.001, fourth job | one of 202 real workers, the whole night |
| --- | --- | --- |
| Sample | 0.9 | 1.3 |
| Keys | 17.4 | 21.5 |
| Count and late entries | about 1.4 | 8.8 |
| Small and middle blocks | 10.0 | 24.2 |
| Gathering and tiles | 11.8 | 10.1, without gathering |
| All other threads | 16.0 | |

The first column has processor time, and the second has the time for which tasks computed. That worker sent 1,340 bytes a record.

A repeated load of 900,000 records took 32 µs each on the nodes, and 3.4 in the client. Parsing and deriving had about 9, Zstandard 5, TLS and sockets 6, the three copies 2.5, SHA-256 2.2 and the compilers 2.3.
A piped load of 276,000 records cost the client 9.6 µs each, as it also keeps a copy for a retry.

## What was changed

| change | gain by itself |
| --- | --- |
| `present` makes two lists at once. Few combinations are numbered by table, empty rows are not hashed, and flags are expanded in one pass (ea17f7b2). | Deriving alone: the night from 7.57 to 6.97 µs, and the real records under the preset of 0.5.0 from 6.98 to 6.82 |
| Pools copy runs of rows, `replace` has a cache, and `scripts` has a table (4805d7a3). | From 6.97 to 6.86, and from 6.82 to 6.63 |
| Large records are derived in runs of up to four times the length (ed69d294). | Paired: from 8.22 to 7.11, and from 7.52 to 7.05 |
| A missing value and a short one take one branch on their way into a row and back (6aadf460). | From 1.36 to 1.27 µs alone |
| An outcome's digits come from reciprocals, and not from a chain of divisions (5164a510). | Not timed. Scoring outcomes had taken about 0.5 µs a record. |
| A long MARC file is cut into pieces of 12 MiB instead of 6 (36fc4a5a). | Half as many segments. It was timed only with the others. |

The last change mends an accident. A piece of 6 MiB has 3,500 MARC records, and a segment stores a sample only from 4,096 on. So the sample stage unpacked every record's key fields, to use one record in 32.
The first 24 MiB of a file keep the small pieces, so that short files still use several readers. So does a node whose memory holds fewer than eight large ones.

Longer runs gained the most, although their columns no longer fit the second-level cache. Their length follows the node's memory, while two attempts of a task must write the same bytes.
A small record's body depends on whether its run kept its first key's text. So only large records get the longer runs.

## Together

Commits 6f7071e4 and ed69d294 ran in turn on the quiet VM, three times each. `benchmarks/cost.py` had five nodes of four threads and 3 GiB on 16 cores, where nodes skip their warm-up.
The nodes ran scale 0.0004 first, and then scale 0.001. The later commit also has two small changes to index merging and to tasks that wait for memory.

| the nodes' processor seconds | before | after |
| --- | --- | --- |
| Load | 36.3 (36.0-37.4) | 37.6 (35.8-37.8) |
| Job | 78.2 (77.1-79.6) | 72.9 (71.1-76.2) |
| Its keys stage | 24.7 (24.5-25.1) | 22.7 (21.8-23.3) |
| Its sample stage | 3.0 (2.4-3.1) | 3.0 (2.7-3.0) |
| The cluster's first job | 77.5 (77.0-79.7) | 81.7 (76.7-85.7) |

So the job gains 7%, and **the load and a first job gain nothing.** The larger pieces show no gain in time at this scale, not even in the sample stage.
They stay because they halve the files that the voters must list, and because the real worker spent three quarters of its sample stage on unpacking whole segments.

## What lost

| design | result |
| --- | --- |
| Compared fields only for records that own a pair | Not built. Only 12,241 of 900,000 records share no key, and the others would be read twice. |
| Reusing the results of whole records | Not built. A work's copies are scattered over the sources, and so over the tasks. |
| One pass for the spaces of a whole column, from which each value takes its words without a branch (899a3c36) | Paired: 8.18 µs against 8.22, and 7.53 against 7.52. I had blamed mispredicted branches at the values' ends. |
| Cheaper steps in the MARC reader: plain subfields of other fields stay bytes, codes are bits, and columns get their room early (6043062b) | Reading and storing alone: 11.26 µs against 11.23 for the night, and 11.42 against 11.62 for the real records. The allocation fell from 7.9 to 6.1 KB. |
| The originals' quicker compression for the columns too (a change of one word, not committed) | 11.17 µs against 11.26, for 1% more bytes |

## Five fields, and the compiler's thresholds

The five-field job had cost 354 processor seconds against 337 with 0.5.0, and a first MARC load without a warm-up had risen from 12.4 to 14.4. The new thresholds were suspected of both.
Three JVMs with a node's options ran at the same time on the same cores, once. Each loaded its records and ran four jobs through the Java library.

| processor seconds: load; first job; mean of the next three | 3.6 million records of five fields | 696,310 MARC records |
| --- | --- | --- |
| Today's options | 9.0; 32.7; 22.5 | 15.1; 35.8; 21.3 |
| Without the new thresholds | 8.7; 37.2; 22.5 | 17.4; 39.6; 21.2 |
| With the JVM's own limits for inlining | 9.6; 37.7; 22.7 | 16.9; 41.7; 21.2 |

So the thresholds make a first MARC load and a first job cheaper, and leave later jobs alone. They stay.

At scale 0.01, a cluster's second five-field job took 12.8 s for keys, 4.0 for the count and 14.8 for light blocks. Release 0.5.0 took 10.9, 3.2 and 12.4.
But other work shared the newer run's cores, and the unchanged `PrefixCode.write` also took 2.74 s against 2.25. By that yardstick, no stage outside the tiles has lost anything that one run can show.
The new work is the key hashes for the next night, at about 0.3 s in the keys stage and up to 1.2 s for storing them. Nothing was won back here.

## The limits that were met

- **The job.** Deriving takes about 7 µs, turning and coding rows 2.3, and no other routine has a twentieth of the job. The same profile holds on the real worker.
- **The load.** Zstandard and two SHA-256 are a quarter of it, and TLS, sockets and three synced copies are another. Each of them keeps a promise or the limit on disk use.
- **The real records' load** is too short to be warm. Of its 8.1 s on nodes that had warmed up, the compilers had 1.3, code that they had not yet optimized 1.9, and optimized code 1.6.
- **Their entities** spent 0.3 of 3.4 s in tasks. The rest was compiling, the log and its calls, and the download.

Two things were seen on the real worker, and left. Its buckets of late entries were larger than a group of 24 MiB, so they were cut once more, for about 1% of its Java samples. Sorting partitions took another 3.5%.
