# A node that restarted at once on a new address was refused as a copy

**Found by** an independent test of the operator's tools. [The guard against cloned folders](cloned-node-trades-membership.md) caused it.

**How it showed.** A node with a default name was killed, its address went silent, and it started on its own folder elsewhere. It exited 2, and told the operator to empty that folder.

**Cause.** A silent node counts as running for some seconds, and the refusal of a running id was final.

**Fix.** It is final only once the member has sent two heartbeats after the newcomer's first call. One may still be on its way from a process that has ended. Until then the newcomer tries again.

**Tests.** `MembershipTrackerTest.movedNodeWaitsWhileItsOldAddressIsSilent` and `cloneOfALiveNodesFolderCannotJoinUnderAnotherName`. Both failed before.

**Cost.** A real clone exits two heartbeats later.
