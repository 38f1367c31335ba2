# What a load costs, and what made it cheaper

## Problem

With [originals](originals.md) and [unchanged records](unchanged-records.md), a real load cost as much as in 0.5.0 or more, where the aim was two thirds.
Thousands of small sources cost several times as much, for no known reason.

## Where the time went

The profiles are async-profiler's, of all five nodes, with kernel stacks. The nodes shared four cores of a machine with a load of 60 to 90.
A cluster so crowded skips the load's warm-up.

| MARC night, 40 µs a record | share |
| --- | --- |
| Parsing and deriving the fields | 26% |
| Zstandard | 16% |
| Writing and syncing three copies | 9% |
| TLS and sockets between nodes, for pieces and copies | 9% |
| SHA-256, of the upload and of each record | 7% |
| Compilers | 6% |
| HTTPS | 5% |

Without parsing and compilers, these rows add up to 18 µs. So on such cores the aim of 15 lies below the limit, unless a check, a copy or the compression goes.
An unchanged dump pays 5 µs for HTTPS and the two hashes, and 1 for verifying the reused copies. Scrubbing took 2% of such a dump, and no compaction showed in any profile.

The real set, as 156 sources of 10 MB, looked different. On nodes that had seen one small load, about 26 of 63 s went to the log, its calls and the compiling of their code, some 5 s of idling included.
**Each query is a log entry too, and an entry costs five voters about 10 ms.** That is the price of 250 records.

## What was changed

| change | gain by itself |
| --- | --- |
| A bundle fills several packs. With originals, 250 small sources overflowed the one pack, and the rest were sent again alone. | Small sources: from 704 and 678 µs a record to 609 and 593, with the next three rows in the same build |
| Bundles take files of up to 16 MiB instead of 256 KiB, and stream them. | Real set: from 87 and 76 µs to 63 and 62, with the next two rows in the same build. A follower's part fell from 5.5 s to 3. |
| Originals are compressed with matches of 7 bytes and a table of 2^13 entries. | `zstd -b`: from 356 to 400 MB/s on real records, and from 266 to 360 on the night's, for 3% and 4% more bytes. One reading thread: see below. |
| Directories are read eight digits at a time, terminators are sought 32 bytes at a time, and values are copied and searched less. | See below. |
| A bundle of dumps asks for the held batches of all its sources at once, instead of one query each. | Small sources: from 609 and 593 µs to 172 and 175, with the next row |
| Multipart boundaries are found by Jetty's Boyer-Moore-Horspool search. Commons FileUpload's search took 4 µs a record, and its class is final. | Real set: from 63 and 62 µs to 57 and 49, with the row before |

One thread read the real set and 30 MB of the night five times, with equal fields and originals in each version:

| version, each with those before | µs a record, rounds 2 to 5 | the sum of each file's best round |
| --- | --- | --- |
| Before | 17.8, 17.5, 16.3, 15.1; 18.6, 18.7, 16.1, 14.7 | 13.2; 13.0 |
| Compression | 15.3, 15.4, 15.3, 15.8 | 13.5 |
| Directories and terminators | 15.2, 15.8, 14.2, 13.7; 15.1, 15.1, 15.1, 15.6 | 12.3; 11.9 |
| Values | 15.1, 13.3, 15.1, 14.7; 15.3, 15.9, 15.0, 15.6 | 11.7; 11.8 |

The three gain a tenth together. Each alone is within the noise.

A bundle leaves a source with an unreadable record to be sent again, and one thread reads a bundle. So with `--rejects`, and for compressed files, the command line keeps the old size.

## Figures

These are the nodes' µs a record, as `benchmarks/load-cost.py` measures them. Each column is one cluster, which first loaded 90,000 other records. Repeats are in their order.
The last column ran beside tests. The middle column has two clusters, of which the one for the real set was as new as the others, and some of its loads were profiled.

| load | 0.5.0 | before | now | aim |
| --- | --- | --- | --- | --- |
| 776,034 real records in 156 sources | 65, 66, 60 | 87, 76 | 57, 49, 45 | two thirds of 0.5.0 |
| 4,000 sources of 32 real records | 135, 118 | 704, 678 | 172, 175 | as 0.5.0 |
| 450,000 of the MARC night | 49, 30 | 43, 42 | 47, 39 | 15 |
| Their dumps again, 0.1% changed | 44 | 21 | 17, 17 | 8 |
| 2.7 million five-field records | | 4.9, 4.0 | 5.7, 4.4 | |
| Their dumps again | | 5.1, 5.3 | 6.2, 4.6 | |

**No aim is met.** Loads of many sources gained. Loads of a few large files gained nothing that these runs can show.
The compilers need several loads to finish: after a dozen, the old code took 37 µs for the real set. The build between the last two columns once took 34 on its third.

## Wrong guesses, and what lost

- The full pack looked like the whole cause for small sources. It was a fifth, and the queries were the rest.
- Copying short values into a row's digest as whole words (commit 50382f44) gained nothing that a cluster showed, and was reverted.
  Digests are 22% of a five-field dump and parsing is 12%. So even a stored digest of each line would leave about two thirds, and it was not built.
- The JVM's default limits for inlining gave 11.3 µs against 11.8 on one thread, which is too little to change a node's options.
- A table of 2^12 entries compresses 13 to 15% faster again, but stores another 6%.
- The warm-up covers binary MARC, but last, without digests and with few kinds of field. It was not changed, as four cores cannot measure it.

## Originals that lose something

A bad byte in a note rejects no record, but went without a word. The readers now count such records, and the receipt keeps the count and the first id, so that a repeated request gets the same answer.
Such a record's digest carries a mark that no search tries. So each dump parses and reports the record again, and still reuses its row.

## In detail, as of release 0.6.0

Sources with one file of up to 16 MiB are sent in bundles of up to 250. For a compressed file, and with `--rejects`, that size is 256 KiB. Bundles and other sources go five to eight at a time, largest first.
