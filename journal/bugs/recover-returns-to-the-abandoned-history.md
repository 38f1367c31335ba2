# `cluster recover` returned to the abandoned history

**Found by** an independent test of the fixes to recovery.

**How it showed.** A recovered cluster's voters were down, and one of its compute nodes was up beside the old voters. `cluster recover` restarted from the abandoned log without `--discard`, and the loads since the first recovery were gone. A pause of 7 s was enough to have the old voters taken in.

**Cause.** The fix for [choosing another log](choosing-another-log-is-refused.md) took silence for the absence of a log.

**Fix.** That fix is undone. Which logs answer decides only the wording of the refusal.

**Test.** `HistoryIT.aSilentRecoveredVoterLetsNoRecoveryReturnToTheAbandonedLog`.
