# After a recovery, a returning worker scored a new job by a lost job's rules

**Found by** two independent tests of release 0.4.0.

**How it showed.** A recovery lost a running job. The next one got its id, a paused worker returned, and the result committed with millions of pairs scored by the lost job file.

**Cause.** Workers and the scheduler know a run by its id and epoch, and readers know a snapshot's files by the number of compactions. A recovery set all three back.

**Fix.** A forced start moves on to names that no history has used (`ClusterState.begin`). Numbers of runs and compactions continue from the second of the recovery times 100, and each unfinished run gets an epoch from that second. So no cache, partition or attempt of the lost history matches anything, and `Scheduler.adopt` and `JobSnapshot` needed no change. A worker that outlives a *restore* does not follow the restored cluster, whose [ancestry](old-voters-overwrite-recovered-cluster.md) lacks its own.

**Test.** `ForcedStartTest`.

**Cost.** After a forced recovery, ids look like `job-179932800001`. Unfinished runs redo the work that only workers held. Format 5 has one more field.

A restored backup has [its own entry](restored-backup-repeats-job-ids.md).

A random token in the run's key was considered. It would have left users' ids, and the caches that are keyed by id alone, as they were. A fixed skip repeats itself in a second recovery from the same log.
