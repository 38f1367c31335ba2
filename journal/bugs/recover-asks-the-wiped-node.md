# In a cluster that had moved, `cluster recover` found no log if the first node was empty

**Found by** an independent test of the fixes to recovery.

**How it showed.** It said "none of the nodes that answer has a Raft log", though two had one.

**Cause.** The command asked the first node that answered. An empty one knows of no move, and took the members for a copy's.

**Fix.** It asks a node that holds a log.

**Test.** `HistoryIT.recoveryOfAMovedClusterFindsTheLogsBehindAnEmptyNode`.
