# The status asked for nodes although none was down

**Found by** two independent tests, of the operator's tools and of the fixes.

**How it showed.** With every copy of a file damaged or given up, `cluster status` said to start the nodes that are down.

**Cause.** It had one advice for every file without a live copy.

**Fix.** If all storage nodes have reported their files and none has expired, it says that the file is lost.

**Test.** `AssessSurvivalTest.aLostFileAsksForNoNodeIfNoneIsDown`.
