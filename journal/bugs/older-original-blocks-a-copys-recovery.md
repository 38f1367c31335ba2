# A running original of an older release blocked its copy's recovery

**Found by** a tester of [an earlier fix](recovery-passes-over-a-running-node.md), which caused the first half.

**How it showed.** Two of three folders of a 0.7.0 cluster were restored with 0.8.0 beside the running original. `cluster recover --force` refused, and advised stopping the original's nodes.

**Cause.** The copy's log has the original's addresses, and a node of another release refuses a call without naming its cluster. The forced start took it for its own. So did the command, when it surveyed the members afterwards.

**Fix.** While the best log is from before a restore, `LogSearch` counts a node of another release only if it is a seed. The command fails only for such a node at an address that it was given, and leaves the others to the node that forces the start.

**Tests.** `LogSearchTest.anotherReleaseCountsUnlessItMayBeTheOriginalOfARestoredLog` and `AdminClientTest.aRecoveryLeavesAnotherReleaseAtAMembersAddressToTheNodes`.

**Cost.** In the first start after a restore, a restored node that is no seed and runs another release counts as silent.

**A later forced recovery** of the copy was still refused while its log named an address of such an original. The state lists the addresses from before the restore, and another release at one of those no longer counts. Only a replay shows that list, so the search before the replay leaves the verdict to the one after it. The first test has these cases too.
