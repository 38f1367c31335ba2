# Three voters elected no leader after their full disks were freed

An independent test of the core found it. Release 0.4.0 has it too. Nothing was lost.

**How it showed.** The leader and another voter were killed while a program kept the other three disks full. 50 s after those had room
again, there was no leader, and nobody stood.

**Cause.** Ratis makes a server a candidate, and then stores its new term and vote. If that write failed, the election ended and the
server stayed a candidate, which has no time-out. That held for early and for timed elections.

**Fix.** In [the patch](../patching-ratis.md):

- A candidate whose election fails turns follower, and stands again at its next time-out.
- A candidate stores its term and vote before it takes them. Otherwise each failed try would raise its term, and depose a sound leader.

**Tried and undone.** A follower that cannot store a new leader's term refuses only the first request, and then follows. Making it refuse
all of them stopped a real cluster: with one disk kept full, the leader killed and then another voter, `drop` hung, where it had worked.
It also gained nothing. No server starts on an old log, so a term in memory lasts as long as its voter. For the same reason it does no
harm that, by Ratis's code, a failed write can leave `raft-meta` empty.

**Not taken.** Withdrawing any candidate whose term stands still would need another timer, and would leave its term raised.

**Test.** The two cases of failed elections in `UnstoredVoteTest` fail without the fix. The others hold that no vote is given before it
is stored, and that such a follower turns from the old leader to the new one.
