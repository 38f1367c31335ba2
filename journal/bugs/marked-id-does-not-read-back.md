# An id that starts with a byte order mark did not read back from CSV

**Found by** an independent test of the clients.

**How it showed.** Such an id, or one that starts with Ctrl-Z, lost its first character when an export was loaded again.

**Cause.** The reader [drops those marks](byte-order-mark-enters-an-id.md) before a row, and the writer left them bare.

**Fix.** The writer quotes a first cell that starts with one.

**Test.** `RowWriterTest.anIdThatStartsWithTheMarkOfAJoinReadsBack`.
