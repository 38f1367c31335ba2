# A forced recovery was refused if a logged address led to a node with another

**Found by** the tester of [the fix for reused addresses](reused-ip-cuts-off-a-node.md), which caused it.

**How it showed.** A node had moved from an IP address to a name. `cluster recover --force` exited 3 each time, and advised stopping that node.

**Cause.** The search is served under any address, but the read of a checkpoint was not. So the node was up and could not tell what it held.

**Fix.** That read is served under any address too. It changes nothing, and the search has just checked the node's history.

**Test.** `CheckpointsTest.aNodeGivesItsCheckpointUnderAnAddressThatItNoLongerAdvertises`.

**Cost.** None.
