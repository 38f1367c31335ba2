# A restore that did not fit kept the disks full

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore had filled a new cluster's disk, a smaller backup could not be restored there.

**Cause.** A restore keeps the files of earlier attempts, and no garbage goes while one is pending, since the backup's files count as garbage until they are logged.

**Fix.** A restore names the files of earlier attempts that its backup lacks, and those are deleted (`Restoration.Abandon`). Files of both backups are still sent only once.

**Test.** `RestorationTest.aRestoreOfAnotherBackupFreesTheEarlierOnesFiles`.

**Cost.** A command and a field in format 7.
