# A draining leader that was the only voter stalled all requests

**Found by** following up [a stall of 20 s](../voters-never-restart-on-their-log.md) that was seen once.

**How it showed.** With `--tolerate 0`, `cluster drain` of the leader held a read for 8 s.

**Cause.** A leader hands over before it leaves, but this one had no other voter to hand over to. It removed itself, and its successor waited for a time-out.

**Fix.** It only adds the new voter. With a voter too many, a leader that is unfit hands over, and the successor removes it.

**Test.** `HistoryIT.drainedLoneLeaderHandsOver`.

## The other waits that were looked at

| wait | verdict |
| --- | --- |
| Renewing a stale voter while two others have only their Raft port cut stopped writes | The leader now renews it only if Raft hears all others. `StaleVoterIT.staleVoterKeepsItsVoteWhileRaftCannotReachTwoOthers` shows it. |
| With two voters down, a restart of a third stops the cluster | Needed. An entry may be on just those three, and the third cannot tell that its disk was rolled back. |
| A power cut while a voter changes its id needs all four others | Needed. A majority of the next five voters may hold only two of the four, and one of those may be rolled back. |
| A run whose input has no live holder waits without limit | Meant. The input cannot be made again, no failure of machines may fail a run, and its report names the file and the nodes. |
| A task thread after `cancel`; late deletion on full disks; 11.5 s for a new leader on 1,000 machines | Each was seen once, and none was tried again. |
