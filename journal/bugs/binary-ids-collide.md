# Two binary ids of Parquet became one

**Found by** an independent test of connectors.

**How it showed.** The bytes `00 41` and the text `0041` got one id, so one record replaced the other.

**Cause.** Each binary value is taken as text if it can be, and else spelled in hexadecimal.

**Fix.** A batch is refused if its binary ids have both kinds at one length. Columns of a fixed length never do.

**Test.** `ParquetReaderTest.twoBinaryIdsNeverBecomeOne` and `norDoThoseOfTwoRowGroups`, `PiecesTest`, and `AmbiguousInputsTest.binaryIdsOfTwoFilesNeverBecomeOne`.

**Cost.** Such a batch is refused even if no two of its ids are equal.

**What I rejected.** Another spelling would change the ids that are stored. A later batch names the record by that spelling, as a deletion must.

**What failed.** The first fix judged each row group alone. Other nodes read row groups too, so the lengths now travel in the reader's state, and are judged at each file's end.
