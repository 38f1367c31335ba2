# A valid Parquet file with large pages was refused

**Found by** [the trials of a load's memory](../memory-of-loads.md).

**How it showed.** DuckDB writes pages of 100 MB. A node of 512 MB answered that one needs 202 MiB, over its limit of 168.

**Cause.** Hardwood unpacks a page whole, and then copies each value.

**Fix.** `StreamedPages` takes the column chunks that would need over a fifth of the heap. It unpacks a page as a stream and passes
on one value at a time. A dictionary goes to a mapped temporary file.

**Test.** `ParquetMemoryTest.aLargePageLoadsInASmallHeap`. `StreamedPagesTest` compares both decoders for each codec, encoding and type.
DuckDB's files with 144 MB of text in two pages and a dictionary of 51 MB gave the same records in a heap of 280 MiB as before in
one of 3 GiB: with Snappy, gzip, Zstandard and LZ4, and in both versions of the format.

**Cost.** A second decoder, which uses two more of Hardwood's internal classes. Such a file of 195 MB takes 3 to 4 s.

**Wrong guess.** A quarter of the room for each of a page's parts refused lists of 12 million numbers. They now share it.

**The rarer pages.** Booleans, deltas, split bytes and the deprecated LZ4 codec were at first still decoded whole. `StreamedValues` and `HadoopLz4Stream` now take them
(`aLargePageOfDeltasLoadsInASmallHeap`). Three files of 1.5 million rows in one page, from pyarrow and DuckDB, were refused in a heap of 96 MiB, and now give the same records there as in 3 GiB.
Hadoop's framing is tested only on blocks that the test frames itself. Pages with the bit-packed levels of the format's first years are still decoded whole.
