# A removed scratch folder counted as a full disk

**Found by** a tester of 0.7.0, by reading.

**How it showed.** Once `scratch/` was removed under a running node, every task that spilled there reported a full disk, until a restart.

**Cause.** Only the start made the folder.

**Fix.** `SpillFile` makes it again, as temporary files already did. A task whose file was open at that moment fails once, and is repeated.

**Test.** `PartitionSpaceTest.aFolderThatWasRemovedIsMadeAgain`.

**Cost.** One look at the folder for each scratch file.
