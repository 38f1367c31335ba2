# Loads were lost after a running node's folder was moved

**Found by** an independent test of the fixes to `cluster stop`.

**How it showed.** After `mv`, `cluster start` said that the nodes served, and a load exited 0. After a restart, every copy of its files was lost.

**Cause.** The store made its folders again under the old path, while the open log had moved. The fix that lets `stop` find moved nodes also made `start` accept them.

**Fix.** A node makes a missing folder again only inside its data folder, never that folder itself. So it stores nothing, and its disk counts as failed. `cluster start` refuses, and says to stop the cluster first.

**Test.** `CommandsIT.stopFindsTheNodesOfAMovedFolderAndLeavesThoseOfItsCopy`.

A further test found that voters still made the folder again for a promise, and then called their disk sound. A folder without its identity now counts as gone (`MovedFolderTest`).
