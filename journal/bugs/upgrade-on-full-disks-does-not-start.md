# On full disks, no node started after an upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** Three nodes of 0.4.0 were stopped on full disks. Under 0.5.0 each exited with "cannot write identity", so nothing could be dropped.

**Cause.** `DataFolder` raises the format in `identity` through a new file, before `Ballast` can make room.

**Fix.** If that fails, the format's digit is overwritten in place and synced, which needs no room and cannot tear. The new file stays the first choice, as it leaves a hard-linked backup alone.

**Test.** `DataFolderTest.takesOverAnOlderFolderWhereNoFileCanBeMade`.

**Cost.** None. A full copy-on-write file system may refuse the write in place too; that was not tried.
