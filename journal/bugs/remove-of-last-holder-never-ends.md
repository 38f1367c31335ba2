# The removal of a file's last holder, once dead, waited for a day and named nothing

**Found by** an independent test of membership and recovery.

**How it showed.** With `--tolerate 0`, the only holder of a batch was killed. `cluster remove` did not return, although the docs said that removing the holders fails the job that waits for them.

**Cause.** `Decommission` waits for copies, and none can be made without a running holder.

**Fix.** Removal must not give up data that the node could bring back. `FindStranded` finds the data sets and jobs that need such a file, and `cluster drain` and `cluster remove` refuse at once and name them. Once they are dropped, the removal ends. If the holders die during a drain, it goes on waiting for them and prints the same names. The docs say so now.

**Tests.** `FindStrandedTest` and `MembershipIT.lastHolderIsRemovedOnlyOnceItsDataIsDropped`.

**Cost.** One more query.
