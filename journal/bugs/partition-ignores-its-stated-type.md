# A partition ignored the type that pandas had stated

**Found by** an independent test of the fixes for Parquet, and a reading of the journal.

**How it showed.** A date in Berlin that named a folder gave the day before, and the text `2.0` also gave `2`.

**Cause.** Only the folder's name was read. pandas keeps the column's type and zone in each file's metadata.

**Fix.** The reader passes them on.

**Test.** `ParquetReaderTest.aZonedDateKeepsItsDayAsAPartition` and `aPartitionThatPandasCallsTextStaysText`.

**Cost.** Such tables must be loaded again. Other writers state no type.

**Tables of text.** A cell `2.0` of CSV is only that text, but the folder `v=2.0/` above it also gave `2`. So a partitioned table had pairs that the same table in one file lacked.
Above CSV and TSV, a folder now gives its text alone (`AmbiguousInputsTest.aFoldersTextStaysText`). Above JSON and Parquet [two inputs stay alike](inputs-that-cannot-be-told-apart.md).
