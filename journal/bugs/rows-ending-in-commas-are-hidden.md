# Stray quotes hid 1,000 rows that had only an id, or ended in a comma and a space

**Found by** an independent test of the check for stray quotes.

**How it showed.** A table of 1,002 rows loaded as one record, if most rows between the quotes were like `7,,`, or if all lines ended in `, `.

**Cause.** Any line with one value counted as a [phrase](valid-multiline-csv-refused.md), and any comma before a space as prose. Where most lines were such, no number of whole rows mattered.

**Fix.** A phrase has one comma, and is no lone id between two whole rows. A comma and a space at a line's end close a cell.
In a table of three or more columns, ten lines of its width are enough among any number of others, [between two whole rows](long-note-refuses-valid-csv.md) also if their ids have spaces.

**Test.** `TableReaderTest.rowsThatEndInCommasAreNotHidden` and `tenWholeRowsAreNotHiddenWhateverSurroundsThem`.

**Cost.** In a table of an id and a value, a list such as `[⏎1990,⏎1991,1992]` needs `--format quoted-csv`.
