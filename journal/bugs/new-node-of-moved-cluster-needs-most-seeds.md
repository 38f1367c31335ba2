# A new node takes a cluster that has moved for a copy if half of its seeds are dead (partly open)

**Found by** an independent test of the fixes to recovery.

**How it showed.** With one live and one dead seed it never joined. Nothing is lost.

**Cause.** A silent seed counted against a move, so that a new node does not join a restored copy through one stale seed.

**Fix.** The new node [asks the leader](member-of-copy-carries-it-into-original.md). A silent seed counts for the move if the leader's view shows that a member has run there. No view outlasts the restart of all voters, so none is from before a copy.

**Test.** `MovedClusterIT.newNodeJoinsThoughAMemberAmongItsTwoSeedsHasDied`, which failed before.

**Left.** A dead seed that the voters do not have, and that is no member which has run since they all last started, still counts against. A copy on a stale seed beside a silent original looks the same, and joining the copy is worse than waiting.
Counting only the addresses from before the move against it would miss those that the original gained after the backup. `SeedsTest.aNewNodeNeedsOnlyOneLiveSeed` is the known issue.
