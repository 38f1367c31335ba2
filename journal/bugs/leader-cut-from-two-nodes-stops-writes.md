# A leader that was cut off from two nodes let one more fault stop all writes

**Found by** the fault harness, in its first run with `--require`.

**How it showed.** Of five nodes, the leader lost its links to two, and a fourth had a full disk. No job committed in 120 s: "a file needs 3 copies and can have only 2".
Only two nodes were faulty, and the other three could all reach each other.

**Cause.** The leader never counts itself as down, so it counted the two others. It gave way only if it lacked *most* voters or members, and it still had three of five.

**Fix.** A leader that has lost two storage nodes compares its reach with that of the voters. It hands over to one that reaches at least two members more, which then counts the old leader as down.
All probe the same members, so the lead cannot go round. If the two are really dead, nobody reaches them and nothing changes.

**What failed.** The first version chose the node with the full disk every time, and that node never took the lead. A voter that was chosen in vain now goes last.
The next run passed, but its log showed that the new leader had counted the same two nodes as down: it judged one link 50 ms before the other. Jobs committed slowly, probably on space that the full disk had freed.
That can happen with any leader. `LinkJudge` now lets a member take the place of several that are out only for their links to it.
An independent test then dropped only large packets on the two links, which bare connections pass. This comparison now demands an echo too.

**Tests.** `LeadershipTransferTest.aLeaderGivesWayIfOnlyItHasLostTwoNodes` and `FailureDetectorTest.theMemberAtBothDeadLinksIsOutThoughOneWasJudgedFirst` failed without the fix. `CutLinksIT` plays the episode.

**Cost.** While two storage nodes are dead, each voter probes and echoes up to 16 members every 10 s.

**Limit.** The comparison probes 16 members, the voters first. In a larger cluster, a leader that has lost only others keeps the lead.
