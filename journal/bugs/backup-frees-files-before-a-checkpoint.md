# The end of a backup deleted files that the last checkpoint listed

**Found by** a tester, with a backup that began and ended between two checkpoints.

**How it showed.** After a forced recovery from the checkpoint, five files of stored entities were on no node, and `backup` exited 1.

**Cause.** A dropped run holds its inherited files only if they become garbage at once. Those that a backup kept did not, and the backup's end removed them without holding them.

**Fix.** `FileTable.releaseHolds` holds what it removes. Holding all that a dropped run had kept would have listed every inherited layer in each round. Log entries before format 8 replay as they ran.

**Test.** `ReferencesTest.soDoesWhatOnlyABackupHasKeptSinceTheLastOne`.

**Cost.** Files that only a backup kept stay until the next checkpoint.
