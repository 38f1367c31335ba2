# A listed node that had missed a move made commands refuse the real cluster

**Found by** an independent test of the fix for [copies on learned addresses](cluster-commands-fall-back-to-a-copy.md).

**How it showed.** The only listed node that still ran had its old seeds and no leader. `datasets` exited 3, though two learned voters had a majority.

**Cause.** The client took the move from any answer of a listed node.

**Fix.** An answer with a status of 500 or more changes no known move. Never going back was rejected: once an original has its listed address again, the nodes of a copy must be passed over.

**Test.** `OtherClusterTest.onlyAListedNodeThatServesTakesTheMoveBack`, which fails without it.

**Cost.** A connection file that a copy has served through a listed address keeps that copy's learned nodes until a listed node of the original serves.
