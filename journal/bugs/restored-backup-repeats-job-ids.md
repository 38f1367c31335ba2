# After a restore, new jobs got the ids of lost ones

**Found by** a reading of the documents of release 0.4.0.

**How it showed.** A script that had noted `job-8` before the restore read another job's pairs under that id afterwards.

**Cause.** Ids counted on from the state, and a restored backup has the folders of a plain restart, byte for byte.

**Fix.** Every start of a later generation moves the numbers on to the second of its clock times 100, as a forced one did (`ClusterState.resume`). Epochs and compactions stay, as no node outlives a restore.

**Test.** `ForcedStartTest.restoredBackupGivesNoIdTwice`. `restartByItselfSkipsNothing` pinned the old ids, and now checks that unfinished work stays.

**Cost.** After a cluster's first full restart, ids look like `job-179932800001`. They still rise. The fix needs the clock of the restore to be ahead of the lost starts'.

Telling a restore by its files' inodes would have kept short ids after plain restarts, but misses a disk's snapshot.
