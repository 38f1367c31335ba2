# A node whose disk had died kept its copies counted

An independent test of the storage layer shut down one node's XFS and left its process running. The status stayed healthy while that node's files had
two copies, and two more losses then took confirmed files.

**Cause.** Only the process was watched. The audit met the error every time, logged it and told nobody.

**Fix.** `DiskMonitor` rewrites and syncs one byte every 2 s, on each disk of the data folder. After three errors in a row, or 20 s without an answer,
the heartbeat carries the fault and the leader counts the node as down. So its files heal, it gets no tasks, and its vote moves.
`cluster status` names the disk. A lack of space, inodes, quota or file handles is no fault. The next prompt write brings the node back.

A failing disk is still tried as a source where no other node has the file, as a read-only one can be read.
A folder of copies that cannot be listed counts as empty, so the audit checks each copy and gives up those that it cannot read.

Ending the process was the other option, and the usual one. It was rejected because a stall of shared storage would end every node,
and nothing restarts a local cluster.

**Tests.** `DiskMonitorTest`, `FailureDetectorTest.aMemberIsDownForAsLongAsItsDiskFails`, `FailingDiskIT`, and
`ReplicaManagerTest.copiesInAFolderThatCannotBeListedStopCounting`.

**Cost.** One small sync every 2 s on each node, and a field in the heartbeat. A disk on which one byte takes over 20 s counts as stalled.
