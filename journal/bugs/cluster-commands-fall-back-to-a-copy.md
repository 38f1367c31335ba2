# Commands acted on a restored copy at a learned address

**Found by** an independent test of the fixes to moves and upgrades.

**How it showed.** The original was off, and a copy of its voters ran on the addresses of its workers. `datasets`, `drop` and the cluster commands exited 0, and had reached the copy.

**Cause.** A learned node only had to have the cluster's id, which a copy shares. The cluster commands had [just begun](cluster-commands-ignore-learned-nodes.md) to use learned nodes.

**Fix.** Each answer names the node's latest [move](restored-copy-acts-on-the-original.md), which is kept with the learned addresses. A learned node must have the same, and only a listed node or [a recovery](recover-disowns-its-own-move.md) changes it.
A copy gets its move with its first leader, so the cluster commands also pass over a learned node that has had none yet. Such a node has no API.

**Tests.** `OtherClusterTest.aCopyOnALearnedAddressRefusesAndTeachesNothing` and `MovedClusterIT.commandsTakeNoCopyOnALearnedAddressForItsOriginal`, which fail without the checks.

**Cost.** A header each way. After a move, or a recovery that counts as one, the connection file must list a live node. So it must for `recover` if all learned nodes have restarted without a leader.
