# A refused backup passed when repeated, and deleted the later state

**Found by** an independent test of the operator's tools.

**How it showed.** After a disk was put back, `backup` exited 2, then 0, and pruned the only backup of a source.

**Cause.** The guard compared counters, and each attempt raised the cluster's.

**Fix.** The writer names the place's latest moment, and the cluster refuses before it counts. A moment also has an epoch, a random id of the leader's process. The state keeps the first number of each epoch, so a number that is given out again is told from the first.

**Test.** `BackupRetentionIT.aClusterThatWasPutBackNeverReplacesItsLaterBackups`.

**Not taken.** Refusing before counting is not enough alone: a backup to another place, which the message advises, raises the counter too.

**Limit.** Only the number guards a manifest that an older command wrote for this release's nodes, or a leader that was put back with its memory.

**Cost.** One query for each backup, and one small entry in the metadata for each change of leader between backups.
