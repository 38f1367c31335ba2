# Two binary ids of Parquet became one

**Found by** an independent test of connectors.

**How it showed.** The bytes `00 41` and the text `0041` got one id, so one record replaced the other.

**Cause.** Each binary value is taken as text if it can be, and else spelled in hexadecimal.

**Fix.** A batch is refused if its binary ids have both kinds at one length. Columns of a fixed length never do.

**Test.** `ParquetReaderTest.twoBinaryIdsNeverBecomeOne` and `norDoThoseOfTwoRowGroups`, `PiecesTest`, and `AmbiguousInputsTest.binaryIdsOfTwoFilesNeverBecomeOne`.

**Cost.** Such a batch is refused even if no two of its ids are equal.

**What I rejected.** Another spelling would change the ids that are stored. A later batch names the record by that spelling, as a deletion must.

## Across batches

The text `0041` in a column of text, or in a later batch, still replaced the record with the bytes `00 41`. Those are [the very bytes of a change](inputs-that-cannot-be-told-apart.md) to that record, so the caller must say which is meant.

**Fix.** A batch notes the lengths of its binary ids, and a merge unites them. At each length, a source's hexadecimal ids are all bytes or all text (`BinaryIds`).
`--prefixed-ids` already says that ids are written as in an export, so it lifts the refusal. A dump ends all earlier records, and is not checked.

**Test.** `StatedReadingsTest.aTextIsNotTheBinaryIdThatItSpells` and the two tests after it.

**Cost.** Other sources pay nothing. A source's first binary ids make it read its stored ids once, and a load of text into it reads its own. Batches of earlier releases noted no lengths, so they are guarded only after the source's next load of binary ids.

**Not chosen.** Refusing only an id that replaces one of the other kind. After a merge, that needs a mark on each row.

**What failed.** The first fix judged each row group alone. Other nodes read row groups too, so the lengths now travel in the reader's state, and are judged at each file's end.
