# A replaced compute node took its name back

**Found by** an independent test of [the same fix for storage nodes](replaced-node-ousts-its-successor.md).

**How it showed.** The old machine started while its successor was paused, and ousted it.

**Cause.** The state keeps nothing of departed compute nodes, so that their churn cannot grow it.

**Fix.** It keeps the lost name for as long as a compute node at another address has that name.

**Test.** `ComputeMembersTest.aReplacedComputeNodeHasLostItsName`.

**Cost.** None. Once the successor has been silent long enough to be forgotten, the name is free for any node.

An independent test found that the first fix missed the usual case, in which the old node is forgotten before its successor has booted. A compute node with a used folder now exits once the holder of its name proves alive (`MembershipTrackerTest`). One with a new folder still waits.
