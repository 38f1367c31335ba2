# Choosing another log was refused without `--discard`

**Found by** an independent test of recoveries.

**How it showed.** After the documented steps, `cluster recover` exited 2 if the better log was on voters that had been off, and advised giving that log up.

**Cause.** Those voters were ahead of the recovered cluster, although that cluster had no log left to prefer.

**Fix.** The refusal stays, as only the operator knows whether the recovered log is gone or merely silent. Where no recovered log answers, it now says that `--discard` gives up the recovered cluster and goes back to the best older log. The manual's step names the option.

**Test.** `HistoryIT.theLogsOfVotersThatWereOffGiveARecoveryASecondTry`.

**What failed.** Two fixes took the nodes in unasked, first if no log answered and then if no recovered log did. Both [lost confirmed loads](recover-returns-to-the-abandoned-history.md).
