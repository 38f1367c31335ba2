# `cluster remove` waited on after its drain was cancelled

**Found by** an independent test of the cluster commands.

**How it showed.** After `cluster drain --cancel`, a waiting `remove` neither failed nor ended. A later plain `drain` let it go on, and it removed the node.

**Cause.** The command looked for a cancel only once the node was empty, which a node at work never is. By reading, a cancel just before its last step was not seen at all.

**Fix.** `drain` and `remove` ask the replicated state each time that they look (`TakesWork`), and exit 3 after a cancel. The last step removes the node only if it is still drained (`RemoveDrained`).

**Tests.** `MembershipIT.removalEndsOnceItsDrainIsCancelled`, which failed before, and `DrainTest.aCancelledDrainLetsTheCopyCountAgain`.

**Cost.** One more command in format 5.
