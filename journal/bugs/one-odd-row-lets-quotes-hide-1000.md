# Stray quotes hid any number of whole rows if their own first or last row was ragged

**Found by** an independent test of the readers' fixes.

**How it showed.** A table of 1,002 rows loaded as one record, because the row in which a stray quote opened had a comma too many.

**Cause.** `StrayQuotes` took the quotes for one value's as soon as either end was no whole row, whatever lay between.

**Fix.** With one whole end, the rows between count too, and two signs of rows refuse the file. An end is no sign if any value in its
column would give it. A line whose id would have a doubled quote is no row, so JSON in a cell still loads.

**Test.** `TableReaderTest.oneRaggedRowLetsNoQuotesHideWholeOnes` and `aLastColumnMayHoldLinesWithCommas`.

**Cost.** A sound value with a heading and two lines that are as wide as the table needs `--format quoted-csv`.

**Left.** With two ragged ends, the bytes are those of a table that was pasted into a cell between a heading and a last line, which
`aQuotedTableInAValueIsNotSplit` wants loaded. With one, and no second sign, they are those of a short list or an address. Any CSV writer makes
these bytes of sound records, so they load as such. `strayQuotesInRaggedRowsJoinNone` is the known issue.
