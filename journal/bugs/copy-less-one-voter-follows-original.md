# A restored copy that lacked one voter followed its running original

**Found by** an independent test of [the fix for restored copies](restored-copy-acts-on-the-original.md).

**How it showed.** Four of five voters were restored on other addresses. Before they had elected a leader, all followed the original's. When a node of the original went down, its twin took its place, and a `drop` sent to the copy removed the original's data set.

**Cause.** The moved generation keeps an absent voter at its old address, and its log no longer looks moved. A node notes the move only from its first leader, so until then it called that voter and took the original for its own cluster.

**Fix.** Until a node has followed the new generation, the logs from before it show the move, and it calls none of the voters' addresses. A node with no known ancestry, such as a wiped one, asks its seeds first.
A second start in that time sees the move in the replayed state, and asks no old member.

**Test.** `RecoveryQuorumTest.absentVoterOfAMoveIsNotCalledUntilTheMoveIsFollowed`. The race itself, the wiped node and the second start have no test.

**Cost.** A search by a node with no known ancestry takes one more round.

Dropping the absent voters was rejected: it shrinks the majority, and from 11 voters on, a rival start could miss all of it.
