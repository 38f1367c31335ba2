# `cluster stop` reported success while the nodes ran on

**Found by** an independent test of the operator's tools.

**How it showed.** After the cluster's folder was renamed, no command could stop its nodes.

**Cause.** A node was known only by its stored process id and the path on its command line.

**Fix.** If that finds nothing but the folder's lock is held, the process is found by its name and address. If there is none, `stop` exits 3. Commands on a stopped copy refuse to act on the nodes of its original.

**Test.** `CommandsIT.stopFindsTheNodesOfAMovedFolderAndLeavesThoseOfItsCopy`.
