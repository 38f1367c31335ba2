# A pause cancelled a compute node's drain

**Found by** an independent test of the operator's tools.

**How it showed.** A drained compute node was paused, and then ran 29 tasks.

**Cause.** The cluster forgets a silent compute node, with its mark.

**Fix.** A heartbeat says whether its node was draining, and a forgotten node is admitted with that mark.

**Test.** `MembershipTrackerTest.aForgottenComputeNodeGoesOnDraining`.

**Cost.** A field in format 7.

Keeping the mark in the state was rejected, because every drained machine that is then switched off would stay for ever. So a compute node that is forgotten and restarted joins as a new one.
