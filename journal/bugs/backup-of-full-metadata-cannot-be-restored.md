# An equal cluster refuses the backup of a full one (open)

**Found by** an independent test of the operator's tools.

**How it showed.** `backup` exited 0, and `restore` into nodes of the same size exited 2.

**Cause.** A cluster refuses additions only once it is over its limit, and a restore refused any state over that limit.

**Fix.** None yet, so such a backup needs nodes with more memory. A decoded state shares its files' names, and its batches' lists have no spare room.

**Test.** `StateSizeTest.aFullStateIsWithinWhatARestoreTakes`, a known issue.

**Cost.** None.

A higher limit for restores turned the refusal into a node without heap. The 32 MiB decoded to 57 MiB, beside some 45 MiB that a node of 384 MiB holds anyway. With the shared names, one restore passed, and in the next the node stopped answering. So the higher limit was taken back.

A second attempt bounded how far an addition may pass the limit, let a restore take an eighth more, and made checkpoints hold fewer copies. Four restores of four then exited 0, but `datasets` ran out of heap after each. In an independent test, the restore or that listing left the node collecting garbage for good in seven runs of nine. It was taken back too.
That test also suggested that batches which only remove records, and so pass the limit, can outgrow any fixed allowance.

The root is that the metadata's memory is not reserved (`UnreservedStateTest`). Those 38,250 batches leave 85 MB of a heap of 128 MiB in use, and `datasets` fails on the original as well. The listing needs pages, and the smallest node more heap or a smaller state.
