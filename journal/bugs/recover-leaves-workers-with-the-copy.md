# Workers that have followed a copy stay down after a recovery (open)

**Found by** an independent test of the fix for nodes that follow a restored copy.

**How it shows.** Two workers were once started with a copy's seeds. With the copy stopped and the seeds put right, `cluster recover` exits 0, and they stay down. No data was lost in that run. By reading, a file that only such workers hold is out of reach.

**Cause.** A node never follows a move back. A recovery starts a later move only for nodes that have a log from before the one they heard of, and these have no log.

**Not fixed.** Without a log, such a node looks like a worker of a cluster that has really moved, which old voters must not fetch. The member table could tell the two apart; that was not tried.

**Test.** `HistoryIT.recoveryFetchesWorkersThatHaveFollowedACopy` is expected to fail.
