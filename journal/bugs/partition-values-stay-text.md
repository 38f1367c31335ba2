# A partition of doubles or timestamps differs from the same column in a file

**Found by** an independent test of the clients.

**How it showed.** A table that DuckDB partitioned into `year=2004.0/` shared no key with its flat copy, whose year reads as `2004`.

**Cause.** A folder's name has no type, and the files below it lack the column.

**Fix.** None is possible from the input. The text "2.0", as in a version, gives the same folder as the double 2.0, so either reading is wrong for the other. Refusing both would refuse ordinary tables.

**Test.** `ArchivesTest.aPartitionOfDoublesReadsLikeTheirColumn`, a known issue.
