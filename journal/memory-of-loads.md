# Bounding the memory of loads

A node with 512 MB has a heap of 280 MiB, and must take many loads at once while it runs a job.

A load holds the chunk that it is parsing and up to 1 MiB of sorted index runs; further runs go to
a temporary file. Chunks on their way to the store take slots that all loads share, so one load can
use every thread, and many loads cannot multiply the memory. Loads beyond the node's limit wait.
Twelve CSV loads sent to one such node all passed.

The wrong guess was that every reader costs about one chunk. Seven Parquet loads killed the node,
and a client that retried on other nodes could have killed them too. Live heap while reading:

| file | pages ahead: 8 | 2 |
| --- | --- | --- |
| CSV, 8 columns | 24 MB | |
| Parquet from pyarrow, 8 columns | 117 MB | 92 MB |
| from pyarrow, 50 text columns | 809 MB | 367 MB |
| from DuckDB, 50 text columns | 1,266 MB | 1,061 MB |
| from pyarrow, values of 3 KB | 417 MB | 417 MB |

Hardwood's row reader sizes its batches by value count and not by bytes, and DuckDB writes very large
pages. A fixed number of readers would not have saved a node from one wide file. So each reader's
need is estimated from the footer. Readers take turns, and a file that cannot fit is refused with the
numbers. For the last three files the estimates are 414, 1,746 and 471 MiB.

The estimate rests on the library's present read-ahead, and it refuses files that a leaner reader
could take. Reading through the library's column readers, which take a batch size, would remove the
batches' share, though not that of very large pages.
