# Quotes after a byte order mark in a joined table were text

**Found by** a test of [the fix for such marks](byte-order-mark-enters-an-id.md).

**How it showed.** In files joined with `cat`, a part's first row `"Austen, Jane",2` had three values. A line end in those quotes made two rows.

**Cause.** The mark was taken off the cell after the parser had cut the row. To the parser, a quote that follows any character is text.

**Fix.** `JoinMarks` drops byte order marks and DOS's end marks before the parser sees them. It follows the quotes, so a mark inside a value stays.

**Test.** `JoinMarksTest`, and `PiecesTest.tables`.

**Cost.** The general parser's text is scanned once more. The quick parser is unchanged.
