# Former voters that reached no other node served their old state

**Found by** the developer of [the fix for old voters](old-voters-overwrite-recovered-cluster.md), as what it left open.

**How it showed.** Voters that a recovery had left behind, or whose disks were rolled back, started while all other nodes were off. They answered from their old state, and what they confirmed was lost when the others returned.

**Cause.** They asked the other members, and took silence for consent.

**Fix.** A cluster that tolerates F losses needs F+1 nodes to confirm a load or a job. So if at most F of the members in their log are silent, any such history on those members has a node that answers.
If more are silent, the voters wait until one node that does not vote answers, or for `cluster recover`, which then counts as forced (`MemberRoll`). Draining members are not missed, and wiped ones prove nothing.

**Test.** `HistoryIT.formerVoterAloneWaitsForTheMembersThatItsLogNames` and `voterWithoutItsMembersStartsWithOneOfThemOrByRecovery`.

**Cost.** If all nodes that do not vote are off, and with any absent voter they number over F, a restart waits for one of them. A dry run of `cluster recover` is now answered by the node with the best log.

**What cannot be fixed.** Take five nodes, of which four start with whole logs and the fifth is silent. In one world, the power failed and the fifth is dead.
In another, the operator recovered on the fifth, added new nodes, and all of those are now out of reach. The four have the same disks and get the same messages in both, so they do the same.
The guarantees have them start in the first world, so they start in the second. The same holds for rolled-back voters whose successors all joined after their logs end.
Waiting for all five would make one dead machine stop the cluster, and would still not stop three voters that never went down. `HistoryIT.formerVoterThatKnowsNoOtherMemberGivesNoOldAnswer` shows it for rolled-back voters, and `RecoveredIdIT.oldVotersOutOfReachGiveNoOldAnswer` for a recovery.

**Left by choice.** One node that was cut off together with the old voters lets them start. To rule that out, all but F members would have to answer, and 1,000 machines would then seldom restart by themselves.

**Weighed again.** Counting silent seeds that the log does not know as missed members would stop a cluster with two retired seeds and one dead voter. A client that remembers what it saw would protect only itself, and not the first client after the rollback. Neither was built.
Members now [remember each change](rolled-back-voters-go-on-beside-informed-members.md), so what is left needs every such member to be silent.

A recovered pair with four dead members must wait too: its logs are those of a pair that took the four in later and was rolled back. `RecoveredIdIT.aRecoveredPairWaitsForMembersThatItMayHaveTakenInSince` plays that second history.
