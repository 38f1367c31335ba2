# Choosing another log was refused without `--discard`

**Found by** an independent test of recoveries.

**How it showed.** After the documented steps, `cluster recover` exited 2 if the better log was on voters that had been off, and advised giving that log up.

**Cause.** Those voters were ahead of the recovered cluster, although that cluster had no log left to prefer.

**Fix.** Late nodes are taken in if no node of the recovered cluster has a log, as the recovery then chooses among theirs.

**Test.** `HistoryIT.theLogsOfVotersThatWereOffGiveARecoveryASecondTry`.

**Still open.** The fix takes silence for the absence of a log. An independent test paused the recovered voter for 7 s, and `cluster recover` then took in nodes with confirmed loads, without `--discard`. That is worse than the old bug.
