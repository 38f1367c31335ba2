# Stray quotes hid any number of rows whose empty cells held a space

**Found by** an independent test of the check for stray quotes.

**How it showed.** Of 600 rows such as `7, ,Smith`, 100 loaded, with exit 0.

**Cause.** Inside a line, a comma before a space was always taken for prose, so these rows seemed a cell short.

**Fix.** It is prose only if text follows the spaces. Before another delimiter or the line's end, it ends a cell, whatever the number of spaces.

**Test.** `TableReaderTest.rowsWithCellsOfSpacesAreNotHidden`, which failed before.

**Cost.** A sound value whose lines have `, ,` is judged like one with `,,`.
