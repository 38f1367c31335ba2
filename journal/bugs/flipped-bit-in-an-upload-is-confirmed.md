# One flipped bit on one node's disk was confirmed on all copies

**Found by** a tester, who flipped bits in a node's writes.

**How it showed.** A Parquet load exited 0 and stored a changed title. After a CSV load, `delete` called a live id unknown and left its record. All copies had the damage under good checksums.

**Cause.** Many classes wrote temporary files, each in its own way, and none checked what it read back.

**Fix.** All use [`TemporaryFile`](../checked-temporary-files.md), and mapped tables use `CheckedTable`. A mismatch or a failed call is "not now". That covers uploads, id indexes, a dump's stored ids, `match`, labels, `explain`, `serve`, pipes, the parts for S3 and the pages of `sync`. `dedupe` writes to a bucket without a local copy.

**Test.** `TemporaryFileTest`, and `TemporaryFilesTest.aFlippedBitInTheCopyOfAParquetFileIsNotNow`.

**Cost.** A CRC32C of each byte that is written or read, and 0.5 MiB of heap for each GiB. A mapped table needs a 32nd of its size in memory, and each look-up sums 128 bytes.
