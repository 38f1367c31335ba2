# Stray quotes hid any number of whole rows if their own first or last row was ragged

**Found by** an independent test of the readers' fixes.

**How it showed.** A table of 1,002 rows loaded as one record, because the row in which a stray quote opened had a comma too many.

**Cause.** `StrayQuotes` took the quotes for one value's as soon as either end was no whole row, whatever lay between.

**Fix.** With one whole end, the rows between count too, and two signs of rows refuse the file. An end is no sign if any value in its
column would give it. A line whose id would have a doubled quote is no row, so JSON in a cell still loads.

**Test.** `TableReaderTest.oneRaggedRowLetsNoQuotesHideWholeOnes` and `aLastColumnMayHoldLinesWithCommas`.

**Cost.** A sound value with a heading and two lines that are as wide as the table needs `--format quoted-csv`.

**Also.** Two ragged ends still hid any number of rows. Ten whole rows between the quotes now refuse the file whatever the ends are like
(`tenWholeRowsAreNotHiddenWhateverSurroundsThem`). A sound value that holds so many lines of just the table's width needs `--format quoted-csv`.

**Why the rest stays.** `1,"Ahoy,said,1990⏎3,On 7",1980` under `id,t,y` is what every CSV writer makes of one sound record, and also what a writer
without quoting makes of two rows, the first of them unreadable anyway. With two ragged ends, the bytes are those of a short table that was pasted into a cell, which
`aQuotedTableInAValueIsNotSplit` wants loaded. One file has two right answers, and refusing it [refuses ordinary addresses and lists](valid-multiline-csv-refused.md).
`strayQuotesInRaggedRowsJoinNone` is the known issue.
