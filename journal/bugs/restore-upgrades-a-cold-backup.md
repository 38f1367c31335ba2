# `cluster restore` upgraded the backup that was to undo an upgrade

**Found by** an independent test of upgrades.

**How it showed.** Release 0.5.0 refused its own backup after the documented steps.

**Cause.** Opening a folder raised its format.

**Fix.** Only a starting node raises it.

**Test.** `RestoredFoldersTest.aRestoreLeavesAnOlderFolderToItsRelease`.

**Cost.** None.
