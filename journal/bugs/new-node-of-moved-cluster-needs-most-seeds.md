# A new node takes a cluster that has moved for a copy if half of its seeds are dead (open)

**Found by** an independent test of the fixes to recovery.

**How it showed.** With one live and one dead seed it never joined. Nothing is lost.

**Cause.** A silent seed counts against a move, so that a new node does not join a restored copy through one stale seed.

**Fix.** None. To a new node, a copy on a stale seed beside a silent original looks the same. The old behaviour joined the copy, which is worse.

**Test.** `SeedsTest.aNewNodeNeedsOnlyOneLiveSeed`, a known issue.
