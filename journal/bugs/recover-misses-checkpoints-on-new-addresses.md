# A recovery missed the checkpoints of workers on new addresses

**Found by** an independent test of the fix for members on new addresses.

**How it showed.** Every voter's log was lost but one old copy, and the workers came back on new addresses. `cluster recover` exited 0 with the old state, whose files were gone. When it did use a checkpoint, it did not say so.

**Cause.** A forced start asked only the addresses in the old log. The command printed its dry run's findings, and dropped the real run's.

**Fix.** Nodes remember up to 4,096 members that have asked them for a leader, and a recovery asks all of those. The command prints the real run's findings if they differ.

**Test.** `LogSearchTest.aRecoveryAsksEveryMemberThatHasCalledFromANewAddress`, which failed before. The message has no test.

A member that has not yet called one of the nodes that answer is still missed.
