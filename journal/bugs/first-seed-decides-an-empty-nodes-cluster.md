# The quickest seed decided an empty node's cluster

**Found by** an independent test of storage and membership.

**How it showed.** A restored copy ran on a retired seed. One of four new nodes of the original joined the copy.

**Cause.** An empty folder was bound to the first cluster that it heard of.

**Fix.** Before it joins, an empty node asks up to 16 seeds. It waits, and says why, if one of them belongs to another cluster.

**Test.** `JoiningTest.anEmptyNodeJoinsNoClusterWhileItsSeedsNameTwo`.

**Cost.** One call to each seed in a node's life, and 5 s if a seed hangs.

A majority of the seeds does not decide, as such rules bred the bugs of [earlier releases](lessons/membership.md).

**The second fix.** If only the copy's seed answered, the node still joined the copy. That was thought to look the same as a cluster with dead seeds, but a restored folder knows that it was restored.
Such a seed now names the newcomer's seeds that are neither its own seeds nor members that it has seen up. The node waits while one of those is silent (`SeedCheck`). Clusters that were never restored take new nodes as before.
`JoiningTest.anEmptyNodeJoinsNoCopyWhileItsOtherSeedsAreDown` shows it.
