# A member of a restored copy could lead the nodes of the original to follow it

**Found by** a test that a reviewer asked for, as a changed one had lost a case.

**How it showed.** A node joined a copy, and was restarted with the original's seeds while the copy ran. It called a node of the original, which followed the copy.

**Cause.** One node vouched for its side's move, with the seeds that it had at that moment.

**Fix.** Before a node follows a move on another's word, it asks that side's leader, which asks its voters (`SeedPoll`). Only seeds that most of them have count, besides the one that answered.

**Tests.** `HistoryIT.memberOfACopyDoesNotCarryItIntoItsOriginal` and `MovedClusterIT.leaderOfACopyDoesNotCarryItIntoItsOriginal`, which failed before, and `SeedsTest`.

**Cost.** Two more calls between nodes, `leader.seeds` and `seat.seeds`, made only by nodes that have yet to follow a move. They must reach the leader for it. If most voters of a copy get the original's seeds, that is still a move.

Storing the seeds with the move was rejected: seeds that are corrected or replaced later would strand a member that missed it. Letting only voters vouch would strand members whose seeds are all workers, and one voter can have wrong seeds too.
