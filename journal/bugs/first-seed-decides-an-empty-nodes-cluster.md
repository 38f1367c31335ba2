# The quickest seed decided an empty node's cluster

**Found by** an independent test of storage and membership.

**How it showed.** A restored copy ran on a retired seed. One of four new nodes of the original joined the copy.

**Cause.** An empty folder was bound to the first cluster that it heard of.

**Fix.** Before it joins, an empty node asks up to 16 seeds. It waits, and says why, if one of them belongs to another cluster.

**Test.** `JoiningTest.anEmptyNodeJoinsNoClusterWhileItsSeedsNameTwo`.

**Cost.** One call to each seed in a node's life, and 5 s if a seed hangs.

A majority of the seeds does not decide, as such rules bred the bugs of [earlier releases](lessons/membership.md).

**The second fix.** If only the copy's seed answered, the node still joined the copy. That was thought to look the same as a cluster with dead seeds, but a restored cluster knows where its members ran before.
Its state now keeps those addresses, and an empty node waits while one of them is a silent seed (`SeedCheck`). `JoiningTest` and `RestoreIT.aCopysNewMemberTakesNoEmptyNodeOfTheOriginal` show it.

The first version had each restored folder doubt every address that it had not seen up. An independent test broke that in both directions: a node that joined the copy later doubted nothing, and a restart made the copy doubt its own dead member.
The copy knows no address that the original took after the backup, and a copy that 0.6.0 restored knows none.
