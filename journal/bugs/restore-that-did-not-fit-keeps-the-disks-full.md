# A restore that did not fit keeps the disks full (open)

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore had filled a new cluster's disk, a smaller backup could not be restored there.

**Cause.** A restore keeps the files of earlier attempts, and no garbage goes while one is pending, since the backup's files count as garbage until they are logged.

**Fix.** None yet. The cluster has no data, so it can be created again.

**Test.** `RestorationTest.aRestoreOfAnotherBackupFreesTheEarlierOnesFiles`, which is expected to fail.

**Cost.** None.
