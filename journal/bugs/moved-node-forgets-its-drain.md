# A move ended a node's drain or removal

**Found by** an independent test of the operator's tools.

**How it showed.** A drained node's folder was copied and started with `--moved`, and the node took files again.

**Cause.** The copy draws a new id, and the cluster did not learn the old one.

**Fix.** The folder notes the old id, and its heartbeats name it. The leader carries a drain over, and refuses the copy of a removed node.

**Test.** `MembershipTrackerTest.aMoveEndsNeitherADrainNorARemoval`.

**Cost.** A field of the file `place`.
