# A put-back cluster pruned the later backups of 0.6.0

**Found by** an independent test of the fixes to backups.

**How it showed.** After one backup to another place, as the refusal advises, `backup` passed and deleted the only backup of the later state.

**Cause.** A manifest of 0.6.0 has no [epoch](refused-backup-passes-when-repeated.md), so its number decided. That was first left as a limit, since an older command writes no epoch either.

**Fix.** The manifest's format tells the two apart. A moment from before format 7 must be one for which the cluster has no epoch.

**Test.** `MomentsTest.aPutBackClusterFollowsNoLaterBackupWithoutAnEpoch` has the cluster's side. The command's side was checked only against a real 0.6.0.
