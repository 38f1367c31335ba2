# A sound leader ended itself while its voters' disks stalled

**Found by** a tester of [the node's supervision](../supervising-a-node.md).

**How it showed.** For 345 s, every call to the disks of two of three voters hung, as on a network file system. The leader exited 3, "as the log writer has stood still".

**Cause.** The leader was excused only by a disk fault that a voter had reported. A heartbeat asks for the disk's free space, so it hung too. Raft still heard from those voters, and kept its leader.

**Fix.** The count also starts again while half the voters or more are down.

**Test.** `NodeWatchdogTest.aLeaderDoesNotEndForVotersThatHaveFallenSilent`.

**Cost.** A node that really hangs in that time ends five minutes after the voters are back.
