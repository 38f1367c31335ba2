# Voters that had moved waited for ever for members that had yet to follow them

**Found by** a developer, with a test of seeds that are corrected after a move.

**How it showed.** The voter moved, and its worker did not follow. Both were restarted with the right seeds. The voter said that the worker was silent and might have gone on without it, and the worker waited for a leader.

**Cause.** A search leaves out nodes on the other side of a move, so [the roll](lone-former-voters-serve-old-state.md) missed them.

**Fix.** A node is not missed if it has no leader, mostly the same seeds, and a history from which the voters' descends (`LogSearch.behind`). It is no witness for other members, as it knows nothing since the move.

**Test.** `MovedClusterIT.memberFollowsOnceTheSeedsOfAMoveAreCorrected`, which failed before.

**Cost.** Each answer to a search names the node's seeds.
