# Ids that a spreadsheet filled with zeros replaced each other, as did `NA` in two files

**Found by** a reading of the journal.

**How it showed.** Two rows with `991234567890123000` became one record. So did one `NA` in each part of an export.

**Cause.** Each id was judged alone, and words such as `NA` were counted for each file.

**Fix.** A CSV or TSV file is refused if a long id comes twice and no long id has a digit but zero after its 15th. The
files of a batch share their words.

**Test.** `TableReaderTest.idsThatASpreadsheetFilledWithZerosAreRefused` and
`LoadSinkTest.aWordForAMissingIdPassesOnceInABatch`.

**Cost.** A change log whose long ids all really end in zeros must come as JSON Lines or Parquet. A table with such ids
is read in sequence. `ReaderState` has one more member.

**Also.** On a running cluster, the same rounded id in two files of a batch still merged. The files now share the ids that stayed in doubt
(`BatchCountsTest.aRoundedIdInTwoFilesOfABatchIsRefused`).

**Why the rest cannot be fixed.** With `991234567890123000` stored, one row of that id is its true update, or the rounded row of `991234567890123456`: the same file on the
same holding, with two right answers. Refusing both would bar every update of one 16-digit id in ten, and of all ids that end in zeros by design.
`aRoundedIdReplacesNoOtherRecord` is the known issue. Repeats are sought within runs of 250,000 ids.
