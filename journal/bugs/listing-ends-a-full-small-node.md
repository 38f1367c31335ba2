# A listing ended a small node with full metadata

**Found by** a tester of the leader's budget.

**How it showed.** Release 0.7.0 kept 24,000 batches on a node of `384m` with two threads. After the upgrade, `backup` and the restore into an equal node exited 0. Then `datasets` ended that node, which was out of memory.

**Cause.** The metadata and the node left 87 MiB in use. The limit counts on a heap of 123 MiB, but the parallel collector had grown its survivor spaces until only 100 could be filled. And the listing, with a line for each batch, was copied several times on its way from the leader.

**Fix.** The listing travels compressed (`Query.encodeAnswer`). With that alone the node lived, but most listings failed. So a node of under `512m` also keeps its survivor spaces small (`NodeJvm`).

**Test.** `LeaderSessionTest.aListingOfManyBatchesTravelsInAFractionOfItsSize`. `SmallestHeapTest` only checks the option: a small program did not make the collector grow those spaces.

**Cost.** Not measured. Such nodes promote objects sooner.

**Not tried.** Larger nodes with full metadata. Their survivor spaces can still take two ninths of the heap.
