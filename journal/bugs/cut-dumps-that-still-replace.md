# Two dumps that were cut inside a record still replaced their source

**Found by** an independent test of the readers' fixes.

**How it showed.** Each removed 49 of 1,000 records with exit 0: a TSV file cut after an inch mark, and a `.mrk` file without true lengths cut after a 245.

**Cause.** Any last `"` counted as a closing quote. `.mrk` text was judged only by its lengths.

**Fix.** The parsers now say whether the last record is closed, and `UnpackedInput` no longer watches bytes. A plain `.mrk` file with neither
a last blank line nor a true length may remove only 10 records, like a table without a last line end. It is not refused outright,
as some writers put blank lines only between records.

**Test.** `TableReaderTest.onlyALineEndOrAClosingQuoteEndsATable` and `MarcRecordsTest.mnemonicTextWithoutLengthsMayBeCutAtALineEnd`.

**Cost.** Such a writer's dump needs a blank line or gzip to remove more.
