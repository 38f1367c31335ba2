# A sound quoted TSV value was split into records

**Found by** an independent test of release 0.4.0.

**How it showed.** The inner lines of a pasted table replaced two records.

**Cause.** Any two whole lines inside quotes counted as rows.

**Fix.** The lines in which the quotes open and close must both be whole. If they are not, and the row has the wrong
width too, whole lines inside refuse the file.

**Test.** `TableReaderTest.aQuotedTableInAValueIsNotSplit`.

**Second fix.** If both lines are whole, a sound value and two stray quotes are the same bytes, and `3⇥"Contents⏎1⇥Tides"` was
still split. Such a file is now refused, as with [commas](stray-quotes-join-csv-rows.md). It is still split if one value would
not fit the header, or if the quotes stand in an inner column with a whole row between: as one value, its first and last lines
would have to be the two halves of such a row.

**Cost.** Stray quotes in the last column, or in two rows next to each other, need `--format plain-tsv`.
