# A byte order mark in joined lists spoiled an id

**Found by** an independent test of connectors.

**How it showed.** Joined JSON Lines were refused. In a joined list of deletions, the first id of each later part was not deleted.

**Cause.** Only tables dropped the mark before a later row.

**Fix.** `LineReader` drops it before any line.

**Test.** `DeletionFilesTest.joinedFilesLeaveNoByteOrderMarkInAnId`.

**Cost.** The slower parser reads the rest of such a piece. A mark before a quoted cell that holds the delimiter still makes a reject.
