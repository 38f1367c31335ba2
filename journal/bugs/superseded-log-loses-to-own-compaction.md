# The way back from a recovery brought nothing back

**Found by** two independent tests of release 0.5.0's first fixes.

**How it showed.** The operator recovered too early, changed nothing, and recovered again from a superseded log. The command named that log and exited 0, but its last load stayed lost.

**Cause.** The cluster had compacted by itself after the first recovery. That wrote a checkpoint of a later generation, which beats any older log, and freed files that the log needs.

**Fix.** From a forced start until a user changes a data set, starts a job or preview, or drops a job, nothing is compacted, checkpointed or deleted (`ClusterState.recoveryMayBeUndone`).
`cluster recover` now says when it has used a checkpoint. A dry run does not look for one.

**Test.** `CompactorTest.waitsAfterAForcedStartUntilAUserChangesSomething`, `ForcedStartTest.garbageStaysAfterAForcedStartUntilAUserChangesSomething`.

**Cost.** Format 5 has one more field. Garbage stays until that first change.

A pause for some hours would have been a guess. A pause while superseded logs exist would miss those on machines that are still off.
