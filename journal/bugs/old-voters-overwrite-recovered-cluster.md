# Old voters that returned after a recovery took the cluster back in time

**Found by** an independent test of release 0.4.0.

**How it showed.** Four of five voters lost power, the operator recovered, and work went on. When the four were switched on again, every load and job since the recovery was gone, and the newer logs were deleted.

**Cause.** Four whole logs were enough for a start, and the clock gave that generation the highest number. Nothing said where a generation came from, so every node followed it.

**Fix.**
- The state holds its `Ancestry`: the earlier generations, and where each one's log was left. Each node keeps its last leader's in the file `ancestry`. It follows a leader, takes a vote or gives up a log only for a successor of that.
- A forced generation gets a number far above all that the old voters can reach by themselves, and is a successor of every unforced one. Old voters that hear of it stop, and rejoin.
- Before they start by themselves, voters ask up to 32 members, and wait if one has seen more than the best log.
- A log that a forced start supersedes is moved to `raft/superseded/`.
- A heartbeat's answer no longer makes a node follow another generation at its leader's address.

**Test.** `HistoryIT.oldVotersYieldToARecoveryAndKeepTheirLogs` and `supersededLogGivesARecoveryASecondTry`, `KnownAncestryTest`.

**Cost.** Format 5: a field in the state, a file on each node, and fields in hints, recruitments and discards. A start waits up to 3 s longer if a member hangs. Superseded logs stay until the operator deletes them. A node that was left out of a restore must be emptied.

**What remains.** Old voters that reach no other node [now wait](lone-former-voters-serve-old-state.md), unless they miss too few members to tell their start from one after a power cut. What they confirm meanwhile is only in their superseded logs. The same holds for voters that run out of reach during a recovery: the split now ends on first contact, in favour of the recovery.

A count of recoveries was the first idea. Two recoveries that do not know of each other would get the same count, so the number comes from the clock too.
