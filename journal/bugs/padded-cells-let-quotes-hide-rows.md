# With a padded column, two stray quotes hid any number of rows

**Found by** an independent test of the clients and the readers.

**How it showed.** 1,002 rows such as `7,Book 7,  312` loaded as one record, with exit 0.

**Cause.** Inside quotes, a comma before spaces and text counted as prose, so no line had the width of a row.

**Fix.** Only a comma before one space is prose.

**Test.** `TableReaderTest.rowsWithCellsOfSpacesAreNotHidden`.

**Cost.** In a table of two or three columns, an address of several lines with two spaces after each comma can now read as rows too. Such a file is refused until `--format quoted-csv` is given: 9 of 169 that a test of this fix made. The silent loss was worse.

**Still open.** Rows with one space after a comma read exactly like a note with lines such as "Smith, John, 1990". Counting those as rows would refuse sound files. `TableReaderTest` has it as a known issue.
