# One long note refused a valid CSV file

**Found by** an independent test of the check for stray quotes.

**How it showed.** A cell listed a serial's holdings, a line a volume, such as `v.3 no.1,2,5 (1953)`. Ten of its 80 lines were as wide as the table, and the file was refused.

**Cause.** A regression. To find [rows whose ids have spaces](rows-ending-in-commas-are-hidden.md), the count of ten took any line of the table's width, and a long text has some of every width.

**Fix.** Width alone counts only if both quotes' own lines have it too. Otherwise a line's id must look like the row's own.

**Test.** `TableReaderTest.aLongNoteMayHaveManyLinesOfARowsWidth`, which failed before, and `tenWholeRowsAreNotHiddenWhateverSurroundsThem`.

**Left.** Ten lines of the table's width with no space in the id's place, such as coordinates, still need `--format quoted-csv`. So does a note whose first and last lines make whole rows too.

**Cost.** If a stray quote's own row has the wrong width and no space in its id, rows whose ids have spaces pass for one value again. A CSV writer makes the same bytes of a note,
and refusing them was this bug. `rowsWithSpacesInTheirIdsAreNotHiddenAfterARaggedRow` is the known issue.
