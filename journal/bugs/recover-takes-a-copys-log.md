# A recovery could put a restored copy's log in place of the original's

**Found by** the developer who [let a recovery fetch nodes from a copy](new-node-carries-drill-into-original.md), from reading.

**How it showed.** In a test, a node of the original had a log of the copy, and the original's seeds. Asked at that node, `cluster recover` chose the copy's log. The others would have followed that start, as it is forced and names their seeds.

**Cause.** Nodes on the other side of a move were left out of the search without a word.

**Fix.** If such a node has a log and mostly the same seeds, the command refuses and names a node of each side.

**Test.** `HistoryIT.recoveryDoesNotPutACopysLogInPlaceOfTheOriginals`.

**Cost.** A voter that missed a real move, and returns just when the cluster needs a recovery, must be stopped for it.

**Left.** The copy must still be stopped first: a node that follows it while it runs reports a leader.
