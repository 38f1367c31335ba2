# Reading bytes, and the limit of a load

**Problem.** With [pieces](loading-in-pieces.md), 20 million records took 8 s as CSV and 10.6 s as Parquet on 15 cores, and the limit was processor time. The target is 5 s.

## Fast readers that only give up

Every rule and message stays in the general readers. A fast reader takes the plain start of a piece, and at the first unusual record leaves the rest to them.
So it needs no way to report a fault. The price is that a piece with an early reject is read at the old speed.

| reader | what it saves | ns a record, before | after |
| --- | --- | --- | --- |
| `PlainTable` | Decoding UTF-8 and encoding it again. It finds delimiters eight bytes at a time. | 690 to 900 | 610 to 650 |
| `PlainJson`, now on bytes | The same. The JDK's decoder is slow after the first letter that is not ASCII. | 1,050 to 1,580 | 780 to 870 |
| `PlainColumns` | Parquet's way through a temporary file and through rows | 2,160 to 2,230 | 1,120 to 1,250 |
| MARC-8 | marc4j gets only the fields that it could change | 41,000 to 52,000 | 18,000 to 23,000 |

These are the readers alone, warm, on an overloaded machine. In another such pair of runs the text readers' gain was within the noise. I had expected CSV to fall to a quarter.
But scanning is now only about a fifth of its time, and the rest is spread over appending eight values to their columns. MARC in UTF-8 is unchanged, at about 9,500.

The old and new readers gave the same rows, rejects and failures on 206 files and on 2,090 damaged copies of them. `PlainTextTest`, `ParquetReaderTest` and `Marc8OrLatinTest` keep such comparisons.

The Vector API was not used for scanning: it is very slow until it is compiled, and a load is often a node's first work.

## Around the readers

None of these was timed by itself. The figures are from profiles before the change.

- **Parquet's pieces stay in memory**, and a file whose footer came first is never spooled. Writing those files took about 4 core-seconds, 2.7 of them on the one thread that takes the bytes in.
- **A footer is parsed once on each node**, not for each piece. It grows with the file, so that cost was quadratic.
- **The client writes 128 KiB at a time.** TLS made a system call for each 16 KiB, which was 40% of the sending thread.
- **MARC kept only 5 of 15 cores busy.** Helpers were first asked after eight pieces, which a file of 45 MB never reaches, and each file's first piece ran alone.
- **The warm-up** now covers an index of several files, and on nodes of more than one thread Parquet and MARC.

## Results, and the roofline

[The benchmarks](../docs/benchmarks.md#loading) have the runs: 6.8 s for CSV, 7.7 s for Parquet and 4.8 s for MARC. **All three miss their targets** of 5, 5 and 4 s.
With pieces alone the first two took 7.9 and 10.7 s, and the nodes 91 and 130 core-seconds where they now take 62 and 80. That was another VM of the same kind.

The table is one profiled load of 20 million records of CSV at 0376bbe, in core-seconds. The floors are arithmetic, at assumed rates.

| stage | measured | floor | the floor assumes |
| --- | --- | --- | --- |
| Client: read, encrypt, send | 6.4 | 2 | 2.75 GB, two copies at 4 GB/s and AES at 4 GB/s |
| Taking the bytes in, on one thread | 4.3 | 1.5 | One copy and AES |
| Parsing and building columns | 10.1 | 3 | 1 GB/s |
| Laying out segments, and Zstandard | 14.2 | 12 | The library's own speed at level 1 |
| The index: hashing, sorting, merging | 4.3 | 1 | 50 ns a record |
| Sending pieces and copies, three synced copies, garbage collection | 16.8 | 9 | 5.6 GB over TLS, and 5 GB into the page cache at 2 GB/s |
| Compiling | 5.2 | 0 | |
| Not sampled, or other | 11.7 | 0 | |
| All | 73 | 28.5 | |

Fifteen cores could do the floor in 1.9 s, and today's 67 core-seconds in 4.5 s. The wall clock has a second limit: the client's sending thread and the node's receiving thread
each need over 4 s. Before them lies the client's start, and after them the index, which cannot be merged until the last piece is in.
Parquet adds 5.6 core-seconds of Snappy and the library's copies of every value, so its 84 core-seconds alone are over the target.
MARC is bound by neither: its 28 core-seconds fill only 6 cores, as ten files of seven pieces each mostly start and end.

Getting to 5 s would need several connections, each with a range of the file, and the index merged on the helpers. Weaker compression was not tried: on
[real machines](the-night-with-a-matrix.md), a stored byte costs about ten times as much to send as a byte costs to compress.
