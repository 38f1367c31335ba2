# Nodes whose folder was moved went on in the restored folder at its path

**Found by** an independent test of the operator's tools.

**How it showed.** A backup was restored with `mv` and `tar` while the nodes ran. `cluster stop` exited 0 and stopped nothing. A load was confirmed with its log entry in one folder and its files in the other, and the nodes deleted restored files as garbage.

**Cause.** A node took any `identity` file at its path for its own. `stop` looked for processes only if the folder at that path was locked.

**Fix.** The node compares the `lock` file at its path with the one that it holds, and counts as down if they differ. It checks that just before it deletes or claims unlisted files, and whenever it answers for its copies, as before a confirmation. `stop` also finds a node by the path that it was started on, and `start` says that the folder was moved.

**Test.** `MovedFolderTest.aRestoredFolderAtItsPathIsNotItsOwn`, `FailingDiskTest.aFolderThatMayBeAnothersIsNeitherCountedNorCollected` and `CommandsIT.stopFindsTheNodesWhoseFolderABackupHasReplaced`. All failed before.

**Cost.** A node whose `lock` is deleted counts as down until it restarts.
