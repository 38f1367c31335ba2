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
pages. A fixed number of readers would not have saved a node from one wide file.

## Parquet: three designs

1. **The row reader, with an estimate from the footer.** Readers took turns, and a file that could not
   fit was refused. The last three files were put at 414, 1,746 and 471 MiB, so a node of 512 MB
   refused them all.
2. **The column readers, with a batch size** (49ef3aa). This removes the batches' share. But every column
   still holds a dictionary and several decoded pages, so the need grows with the number of columns.
3. **One page of one column at a time**, which is in use. A row group is unpacked column by column into
   a temporary file, and read back row by row through one small block a column. Up to three threads
   unpack row groups ahead. The page headers give the need before anything is decoded.

Five nodes of 512 MB were sent four files at once. They took 50 text columns from pyarrow and from
DuckDB, and values of 3 KB from pyarrow. They refused the same long values from DuckDB, whose pages
of 100 MB need 202 MiB; a node of 640 MB has room for that.

The third design has two prices. Reading the temporary file back is about 3% of a load, and writing it
comes on top. And Hardwood's public readers always read ahead, so this one calls its page decoder,
which is in an internal package and may change with any version.
