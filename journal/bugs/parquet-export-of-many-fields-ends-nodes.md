# A Parquet export of very many fields ended nodes

**Found by** an independent test of the heap.

**How it showed.** `records` and `merged` of 89,000 fields ended two or three nodes.

**Cause.** The library takes 9 to 10 KB for each column before the first row, as measured with 5,000 columns. It also keeps every column's chunk of every row group for the footer. The export reserved one fixed share.

**Fix.** `ParquetRowWriter` announces its columns before it opens the library's writer, and then each row group and batch.

**Test.** `AnnouncedMemoryTest` and `RouteMemoryIT`.

**Cost.** A `512m` node refuses Parquet of over 10,000 columns, or of fewer with many rows, and names the limit. That includes some files that an otherwise idle node could write before. CSV has no such limit.

**What failed.** One figure for each chunk, 3 KiB, refused sparse tables far too early. A chunk measured 1.2 KB with values of five bytes, and 2.8 KB with values of 70. Tables of thousands of columns also get larger row groups now, and so fewer chunks.
