# A member whose seeds are workers that the voters do not list misses a move (open)

**Found by** an independent test of the fixes to moves and upgrades.

**How it showed.** The whole cluster moved, and its nodes got different seeds. One that had only two workers stayed down. Nothing is lost.

**Cause.** Only seeds that [most voters have](member-of-copy-carries-it-into-original.md) count, besides the one that answers.

**Fix.** None. Counting the seeds at which members have run since the move was tried, and fails `SeedsTest.formerMembersCountOnlyForANewNodeAndWhileTheyAreSilent`: a copy on the machines of two old seeds looks the same.
Taking a worker's word, as before, let one wrong list lead the original's nodes to a copy, which is worse.

**Test.** `SeedsTest.aMemberFollowsTheWorkersThatAreItsSeeds`, a known issue.
