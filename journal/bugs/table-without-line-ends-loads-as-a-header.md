# A table that had lost its line ends loaded as a header

**Found by** an independent test of the clients.

**How it showed.** `curl -d @books.csv` strips line ends. The answer was 200 with no records, and the values became field names.

**Cause.** A header alone is a table, also without a line end.

**Fix.** Such a line is refused if it has a digit, as ids nearly always do. The message names `--data-binary`.

**Test.** `TableReaderTest.rowsThatLostTheirLineEndsAreNoHeader`.

**Cost.** An empty table with a column such as `isbn13` needs its line end. Rows without any digit still have the bytes of a header.
