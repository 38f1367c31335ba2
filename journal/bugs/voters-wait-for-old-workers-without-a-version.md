# Voters waited for workers that an upgrade had missed, and named no version

**Found by** an independent test of the fixes to moves and upgrades.

**How it showed.** Three voters ran 0.5.0 and two workers still 0.4.0. The voters called those silent, and suggested `cluster recover`.

**Cause.** The search for logs took every failed call for silence.

**Fix.** If a node lacks the call, the search asks for its versions. The log and `cluster status` name them.

**Test.** `MissedUpgradeIT`, which fails without it.
