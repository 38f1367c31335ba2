# A byte order mark before a later row became part of its id

**Found by** an independent test of input files.

**How it showed.** In files that were joined with `cat`, the first record of each later part got another id.

**Cause.** The mark was dropped only before a header.

**Fix.** It is dropped before any row.

**Test.** `TableReaderTest.aByteOrderMarkBeforeALaterRowIsNoPartOfItsId`.

**Cost.** The slower parser reads the rest of such a piece.
