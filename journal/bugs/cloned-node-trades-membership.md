# Two nodes with copies of one data folder traded one membership

**Found by** independent tests of the operator's tools.

**How it showed.** A machine made from another's disk image served under its own name. `cluster status` listed now one and now the other, and files lost copies.

**Cause.** The leader guarded the name of a running node, but not its id.

**Fix.** It refuses an id that is running at another address, and the clone exits, saying that a new node needs an empty folder. A folder whose node has stopped can still move.

**Test.** `MembershipTrackerTest.cloneOfALiveNodesFolderCannotJoinUnderAnotherName`.

**Cost.** None.
