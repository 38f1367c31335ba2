# Lost entities of an old job failed every backup

**Found by** an independent test of the operator's tools.

**How it showed.** Every copy of one file of a job's entities was deleted. `backup` exited 1 each time, until someone read that job's entities, and its message named only the file.

**Cause.** Only a reader had [lost entities replaced](replaced-entities-still-fail-backups.md), and `nightly.sh` reads only the latest job's.

**Fix.** A backup that meets such a file has all entities replaced that are proven lost, and says to back up again.

**Test.** `AbsentHolderIT.aBackupThatMeetsLostEntitiesHasThemComputedAgain`.

**What stays.** That one backup fails, as its moment lists the file. A check beforehand would read all copies of all stored entities for each backup.
