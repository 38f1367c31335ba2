# Running the nightly script again used up the undo of a bad dump

**Found by** a reading of the documents and the code of release 0.4.0.

**How it showed.** After the same bad dump was loaded twice, `undo` brought back its first copy.

**Cause.** Every batch was one step.

**Fix.** A replacement with the same bytes and options as the source's only batch inherits that batch's undo (`BatchList.Dump`). It is still written, so it can make up for damaged files.

**Test.** `UndoTest.loadingABadDumpAgainDoesNotUseUpItsUndo`.

**Cost.** A source whose dump never changes keeps its last different holding on the disks. A dump that was packed anew, or first loaded by 0.4.0, counts as another.
