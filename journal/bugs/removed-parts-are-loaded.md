# Parts that a Databricks write had removed were loaded

**Found by** a reading of the code, then reproduced with an invented folder. No real one was at hand.

**How it showed.** Overwritten parts stay until a `VACUUM`. They were loaded beside the new ones, so deleted rows came back.

**Cause.** `_committed_N` was left out unread.

**Fix.** `WriterMarks` reads its list `removed`, and refuses a folder or archive that still holds one of those parts. It cannot just leave them out,
as a tar archive may bring the list last.

**Test.** `ArchivesTest.partsThatAWriteRemovedAreNeverLoaded`.
