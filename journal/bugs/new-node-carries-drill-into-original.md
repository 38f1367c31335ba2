# A new node carried a restored copy's history into the original, and `cluster recover` did not bring it back

**Found by** an independent test of [the fix for a copy on a retired seed](drill-on-retired-seed-wrecks-original.md).

**How it showed.** While the original was stopped, an empty node with its seeds joined the copy. When the original started, that node called it, and it never got a leader. `cluster recover` exited 3.

**Cause.** There were two.

- A node followed a move that any caller told it of, if it was that caller's seed.
- A forced start took the last move from its log. Nodes that had heard of a later one refused it, its own leader too. Nor did they find the logs of nodes that had not heard of it.

**Fix.** One rule holds for calls and answers: a member follows a move only if the other node names most of its seeds.
[An empty node](empty-node-joins-a-copy.md) has the same rule now.

A recovery also counts the logs of nodes without a leader that differ in the last move, if the side with the later move has no log of it.
If any node that answers has heard of a later move than the log has, the forced generation is itself a move, which all follow through their seeds.

**Test.** `HistoryIT.newNodeDoesNotJoinACopyOnAStaleSeed` and `recoveryFetchesVotersThatHaveFollowedACopy`.

**Cost.** A seed that stays in place during a move needs the new seeds too. After such a recovery, the nodes need a live seed.

Later fixes cover [a copy's log](recover-takes-a-copys-log.md) and [nodes without a log](recover-leaves-workers-with-the-copy.md).

The majority rule alone would not have helped, as the new node's seeds are the original's. Letting nodes follow a forced start back to an earlier move would let an original's recovery capture its copies.
