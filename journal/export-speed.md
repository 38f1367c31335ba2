# Where an export's time goes

**Problem.** 61 million pairs of small blocks went to Parquet at 0.9 million rows a processor second, and 1.3
million once the nodes had compiled the code. The Parquet writer was 42% of the first export, and its
dictionary of ids alone about 20%.

The library by itself, in million rows a processor second and bytes a row, best of three on a busy machine:

| ids | small blocks | tiles of a big block | entities |
| --- | --- | --- | --- |
| dictionary, row groups of 16 MB, Snappy | 2.5, 11.0 | 7.9, 3.0 | 3.3, 25.0 |
| dictionary, 131,072 rows | 2.6, 10.9 | 6.6, 3.6 | 4.6, 25.0 |
| dictionary, 32,768 rows | 3.3, 10.7 | 4.5, 5.4 | 3.9, 25.0 |
| plain, Snappy | 3.6, 11.5 | 3.4, 14.9 | 3.6, 25.0 |
| plain, Zstandard | 3.4, 7.4 | 3.2, 4.9 | 2.7, 15.1 |
| plain, uncompressed | 7.6, 39.9 | 4.9, 39.9 | 8.1, 39.2 |

I expected one setting to win. But a dictionary is twice as fast and a fifth of the size where an id recurs
thousands of times, and only a cost where it recurs six times. So an export uses one if its selection has over
ten pairs a record. Every node computes that alike, which resuming needs. Commit 250a742 always used one.
Uncompressed pages are fastest here, but triple the bytes that go through TLS and onto the disk.

## Entities when almost nothing matches

A job whose records have no keys ends in about a second. Its entities still need a row for each record.
For 20 million records on five threads, the job took 1.5 s, `entities` 5.0 s, and the export of stored
entities alone 3.1 s as Parquet and 2.8 s as CSV. The profile is flat, and at 4 million rows a second the Parquet
library alone needs 1 s of each thread. So no way of computing the entities can meet the target there.
Storing only the matched records could at best remove the other 2 s, with a new stored format, and was not built.
