# An empty node joined a restored copy through one stale seed

**Found by** the developer who [kept such a node from taking others with it](new-node-carries-drill-into-original.md).

**How it showed.** A copy ran on a retired seed's machine. A new node with the original's seeds joined it, and served the copy's data sets to the original's clients.

**Cause.** An empty node followed a move through any one seed, as it was thought to have nothing to lose. It noted the move as unconfirmed, and that mark never cleared.

**Fix.** An empty node too needs most of its seeds for a move (`Seeds.leadTo`). As it may have other seeds than the members, it also counts those that answer with the same move, and leaves out itself and other empty nodes.
The mark is gone, and a file `unconfirmed-move-G` is ignored.

**Tests.** `SeedsTest`, and `HistoryIT.newNodeDoesNotJoinACopyOnAStaleSeed`. It replaces a test that expected the node to join.

**Cost.** In a cluster that has moved, a new node waits if half of its seeds are silent and no seed that answers names them. Its log says to check the seeds.
