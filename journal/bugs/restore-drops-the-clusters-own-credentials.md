# A restore dropped the cluster's own credentials

**Found by** an independent test of backups.

**How it showed.** After `restore --source-credentials`, a credential that the new cluster had confirmed was gone.

**Cause.** The backup's table took the place of the cluster's.

**Fix.** The tables are merged. Log entries of format 6 replay as before.

**Test.** `RestorationTest.credentialsOfTheBackupJoinTheClustersOwn`.

**Cost.** A field in format 7.
