# A member of a restored copy can lead the nodes of the original to follow it (open)

**Found by** a test that a reviewer asked for, as a changed one had lost a case.

**How it showed.** A node joined a copy, and was restarted with the original's seeds while the copy ran. When the copy stopped, it called a node of the original, which followed the copy. The code before the latest fixes to recovery does the same.

**Cause.** A node vouches for its side's move with the seeds that it has now, not with those that led it there.

**Fix.** None was tried. Storing the seeds with the move is the first thing to try. Letting only voters vouch would strand members whose seeds are all workers.

**Test.** `HistoryIT.memberOfACopyDoesNotCarryItIntoItsOriginal`, a known issue.
