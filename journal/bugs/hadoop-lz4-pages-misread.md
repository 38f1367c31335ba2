# Spark's LZ4 Parquet loaded with other numbers, or was refused

**Found by** a tester, with files that Spark wrote.

**How it showed.** An OCLC number became another number, with exit 0. Other sound files were "not a whole, readable Parquet file".

**Cause.** Hardwood 1.1.0 first tries a page as a bare block, and some framed pages pass for one. It copies a chunk whose two sizes are equal without unpacking it. It and our own `HadoopLz4Stream` both expected one chunk in a block, where Hadoop writes several.

**Fix.** Hardwood no longer unpacks this codec. `HadoopLz4Stream` does it for whole and for streamed pages, and reads any number of chunks. The first byte tells a bare block from a frame, so nothing is tried in turn.

No release of Hardwood has a fix yet. Streaming every LZ4 page would have been less code, but it decodes a value at a time on one thread, and keeps dictionaries on disk.

**Test.** `StreamedPagesTest.anLz4BlockMayHaveSeveralChunks` and `anLz4ChunkThatHasNotShrunkIsUnpackedToo`.

**Cost.** The codec is now unpacked in Java, which was not timed. `LZ4_RAW`, which pyarrow writes, is as before. Files that were loaded must be loaded again.
