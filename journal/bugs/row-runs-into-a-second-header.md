# A row that ran into the next file's header vanished

**Found by** an independent test of the clients.

**How it showed.** `cat` joined a file that ended in `2,Emma,` without a line end to another. The line passed for a header with two new columns, and record 2 was lost with exit 0.

**Cause.** A wider row was a header if most of its cells were known names.

**Fix.** If its first cells are also a record with an id, the file is refused, like any row that could be either.

**Test.** `TableReaderTest.aRowWithoutItsLineEndIsNoPartOfTheNextHeader`.
