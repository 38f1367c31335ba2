# Hardwood's internals behind one class

**Problem.** Sound Parquet in the ALP encoding was called unreadable, since Hardwood 1.1.0.Beta3 had
no decoder for it. Four classes imported the library's internal packages, so an update touched them
all. In 1.1.0.Final every one of the page classes had moved or gone.

| option | why, or why not |
| --- | --- |
| The public readers | They decode several pages ahead in every column, whatever their size, so a node cannot bound its memory. Not tried again. |
| Only our streaming decoders | They would need just three small internals, but they take one value at a time through streams, and cannot read `BIT_PACKED` levels. Not built. |
| The new internal page decoder, behind one class | Chosen. |

`HardwoodInternals` now holds all such imports, and Checkstyle refuses them anywhere else. The others
see a `ParquetPage` and two small decoders of numbers. The streaming decoders read ALP too.

## What the port met

- The library now only copies values out of a page. They are taken 256 at a time, so that a page is
  not held twice. Other sizes were not measured.
- A writer without a context starts a thread pool of its own. Ours get a context without threads.
- The footer is now fetched together with the file's tail. The repair of fastparquet's empty tables
  had relied on a read of exactly the footer, and its test failed. It now patches any read that covers the byte.
- `requireSameFile` left the public classes, so `ParquetFile` makes that check itself.

## Speed

One new node with three threads loaded 4 million records of eight columns twice (325 MB of Parquet from
DuckDB, with Snappy). The builds ran in turn on three cores of a busy machine. The new build also has
the newer Jackson and zstd-jni. These are the node's processor seconds:

| build | first load | second load | mean |
| --- | --- | --- | --- |
| Beta3 | 8.5, 8.5, 6.8 | 7.8, 6.6, 6.2 | 7.4 |
| Final | 7.4, 7.7, 7.6 | 5.9, 6.3, 7.0 | 7.0 |

The difference is within the noise. Writing was not timed. The ALP test reads what Hardwood itself
has written, as no other writer of that encoding was at hand.
