# A backup restored on other machines merged with its original

**Found by** an independent test of release 0.4.0.

**How it showed.** A restore drill left out one node. The copy's leader called that member at its old address, the original's nodes followed it, and a `drop` sent to the copy removed the original's data set.

**Cause.** Both have one cluster id, and any later generation was followed.

**Fix.** A generation whose first voters all have new addresses is marked as *moved* in its [ancestry](old-voters-overwrite-recovered-cluster.md). A node follows a move only if it hears of it from one of its seeds, or as a seed, and never follows back. Moved voters call no address from their old log, and take no checkpoint from one. Operators' commands do not look for the leader among voters that are down.

**Test.** `HistoryIT.restoredCopyLeavesTheOriginalAlone` and `clusterMovesToNewAddressesAndSeeds`, `KnownAncestryTest`.

**Cost.** If all voters change their addresses at once, the other nodes need a seed that is still right. The leader calls up to five seeds every 20 s.

Ancestry alone was not enough: the copy does descend from all that a stopped original knows. A new cluster id at a move would have shut out the nodes and connection files of a cluster that really moves.
