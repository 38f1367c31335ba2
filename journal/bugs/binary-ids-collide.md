# Two binary ids of Parquet became one

**Found by** an independent test of connectors.

**How it showed.** The bytes `00 41` and the text `0041` got one id, so one record replaced the other.

**Cause.** Each binary value is taken as text if it can be, and else spelled in hexadecimal.

**Fix.** A batch is refused if its binary ids have both kinds at one length. Columns of a fixed length never do.

**Test.** `ParquetReaderTest.twoBinaryIdsNeverBecomeOne` and `norDoThoseOfTwoRowGroups`, `PiecesTest`, and `AmbiguousInputsTest.binaryIdsOfTwoFilesNeverBecomeOne`.

**Cost.** Such a batch is refused even if no two of its ids are equal.

**What I rejected.** Another spelling would change the ids that are stored. A later batch names the record by that spelling, as a deletion must.

**Still open.** The text `0041` in a column of text, or in a later batch, replaces the record with the bytes `00 41` (`StatedReadingsTest.aTextIsNotTheBinaryIdThatItSpells`).
Those are [the very bytes of a change](inputs-that-cannot-be-told-apart.md) to that record. No other spelling helps: whatever text an export gives as the id, a table can hold it too.

A refusal across batches was designed, but not built. No batch records that its ids were bytes, so that fact would have to pass through each compaction, renaming and hold, and earlier batches would lack it.
It would also refuse a source's own export, and every change from a database that writes its binary ids in hexadecimal, unless a new option let them pass.

**What failed.** The first fix judged each row group alone. Other nodes read row groups too, so the lengths now travel in the reader's state, and are judged at each file's end.
