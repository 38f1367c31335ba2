# `cluster recover` through learned nodes refused the move that it had made

**Found by** an independent test of the fix for [copies on learned addresses](cluster-commands-fall-back-to-a-copy.md).

**How it showed.** The listed nodes were down, and the recovery counted as a move. The cluster was healthy, but the command gave up after 60 s, and later ones found no node.

**Cause.** The wait for a leader, and the file of learned nodes, kept the old move.

**Fix.** The answer to a recovery names its move. The command waits for that one, and stores it.

**Tests.** `ClusterRecoverCommandTest` and `MovedClusterIT.recoveryNamesTheMoveThatItMakes`, which fail without it.

**Cost.** One more field in the answer. Other connection files must still list a live node after the move.
