# `cluster recover` on a serving cluster cut off healthy nodes that had other seeds

**Found by** an independent test of the fixes to recovery.

**How it showed.** It fetched a worker that had followed a copy, exited 0, and left three others outside.

**Cause.** The new generation counts as a move, and a member follows a move only if most of its seeds are the leader's.

**Fix.** Under a leader the command asks all members that are up, and refuses while one has other seeds. The tester's script wants the stray worker fetched even so, and still fails on that; the healthy nodes stay up.

**Test.** `HistoryIT.recoveryUnderALeaderCutsOffNoWorkerWithOtherSeeds`.
