# Workers that have followed a copy stay down after a recovery

**Found by** an independent test of the fix for nodes that follow a restored copy.

**How it shows.** Two workers were once started with a copy's seeds. With the copy stopped and the seeds put right, `cluster recover` exits 0, and they stay down. No data was lost in that run. By reading, a file that only such workers hold is out of reach.

**Cause.** A node never follows a move back. A recovery starts a later move only for nodes that have a log from before the one they heard of, and these have no log.

**Fix.** A recovery also counts a node without a log that has followed a later move, if it has no leader and most of its seeds are the cluster's. The seeds tell it from a worker of a cluster that has really moved.
If there is such a node, the start is forced and counts as a move, which all follow. That happens under a leader too, but only if enough voters stop with their logs to rule out a loss.
A node that is astray passes the command on to one that has a leader.

Checkpoints of nodes that are astray are not read. They may be the copy's, whose later generation would win over the original's log.

**Cost.** In that case `recover` interrupts a running cluster for a restart of its voters.

Letting such a node follow back by itself was rejected: with wrong seeds, it would delete the files of a cluster that has really moved.

**Test.** `HistoryIT.recoveryFetchesWorkersThatHaveFollowedACopy`, with and without a leader, and with a copy's checkpoint on the worker.

A node that still has the copy's seeds is not fetched, and the command only said "Nothing to recover". It now names such a node if it reaches it, and says what to do (`HistoryIT.recoveryNamesAStrayWorkerThatStillHasTheCopysSeeds`).
