# A restored copy on a retired seed's machine took its original out of service

**Found by** an independent test of [the fix for restored copies](restored-copy-acts-on-the-original.md).

**How it showed.** A removed node's address stayed among the seeds. A backup was tried on that machine and two others. When the original started, its nodes followed the copy, and `cluster recover` did not bring it back.

**Cause.** One seed that led to a moved generation counted as the operator's word that the cluster had moved.

**Fix.** A node that knows of a move names its seeds to a caller that does not. A member follows only if most of its own seeds are among those.

**Test.** `HistoryIT.restoredCopyLeavesTheOriginalAlone`, whose original now has the copy among its seeds.

**Cost.** After a move, a member whose seeds mostly differ from the others' waits until they are corrected. A copy that takes over most of the seeds' addresses still looks like a move.
