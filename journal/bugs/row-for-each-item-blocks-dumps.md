# Parquet with a row for each item blocked withdrawals

**Found by** a reading of the fixes for dumps by an independent test.

**How it showed.** Each new record with eight items was a new flaw.

**Cause.** The habit of a run named its id.

**Fix.** All runs are one habit, except those that a hole leaves: of 0, of -1, or a later run of a row group's first id, which starts its dictionary.

**Test.** `ParquetReaderTest.aRowForEachItemIsOneHabitThatExcusesNoHole`.

**Cost.** In such a source, a hole that repeats any other id is excused.
