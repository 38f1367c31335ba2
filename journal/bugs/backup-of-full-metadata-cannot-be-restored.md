# An equal cluster refused the backup of a full one

**Found by** an independent test of the operator's tools.

**How it showed.** `backup` exited 0, and `restore` into nodes of the same size exited 2.

**Cause.** A cluster refuses additions only once it is over its limit, and a restore refused any state over that limit.

**Fix.** A restore takes up to twice the limit if nodes no larger have held the state (`BackupState`). That alone was not enough: a node of `384m` still ended at 37,000 batches, before it reached its limit.
So a state also counts as full once its batches would fill the smallest heap (`StateLimit.leastSize`). Such a node then refused the load beyond 22,000 batches, and an equal one restored its backup, listed the data sets and gave the records of one.

**Test.** `StateSizeTest.anEqualClusterTakesTheBackupOfAFullOne` and `batchesCountAsFullOnceTheyWouldFillTheSmallestHeap`.

**Cost.** Nodes of `384m` keep about 22,000 batches, where the limit had promised 38,000. An older backup with more may still need larger nodes.

**What failed.** A higher limit for restores turned the refusal into a node without heap. The 32 MiB decoded to 57 MiB, beside some 45 MiB that a node of 384 MiB holds anyway. With the shared names, one restore passed, and in the next the node stopped answering. So the higher limit was taken back.

A second attempt bounded how far an addition may pass the limit, let a restore take an eighth more, and made checkpoints hold fewer copies. Four restores of four then exited 0, but `datasets` ran out of heap after each. In an independent test, the restore or that listing left the node collecting garbage for good in seven runs of nine. It was taken back too.
That test also suggested that batches which only remove records, and so pass the limit, can outgrow any fixed allowance.

Those 38,250 batches left 85 MB of a heap of 128 MiB in use.

**Still open.** Large metadata is now taken off the memory budget (`StateReservation`). But on the smallest nodes the budget's floors leave too little to take, so heavy work beside full metadata can exhaust the heap (`UnreservedStateTest`). Lower floors would let work deadlock.
