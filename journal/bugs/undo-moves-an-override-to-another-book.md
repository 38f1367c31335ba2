# An undo moved an override to another book

**Found by** a tester.

**How it showed.** A dump renamed 1 to 2, and brought a new book as 1. A decision on that book passed to the old one with `undo`, and followed it when the dump came again.

**Cause.** The undo left the decision on an id that it gave back to another record.

**Fix.** The decisions on such an id get it with ` (undone)`, and rest. The next renaming that frees the id gives it back to them. See [the options](../renamed-records.md#the-load).

**Test.** `RenamedLoadsTest.aDecisionOnANewRecordRestsWhileAnUndoGivesItsIdBack`, and `RenamingModel`.

**Cost.** While decisions rest so, a renaming reads its table twice more.
