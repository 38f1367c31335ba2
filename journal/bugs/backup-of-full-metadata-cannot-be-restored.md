# An equal cluster refused the backup of a full one

**Found by** an independent test of the operator's tools.

**How it showed.** `backup` exited 0, and `restore` into nodes of the same size exited 2.

**Cause.** A cluster refused additions only once it was over its limit, and a restore refused any state over that limit.

**Fix.** No command may take the state more than a sixteenth past the limit, and a restore takes an eighth more than the limit.

**Test.** `StateSizeTest.aFullStateIsWithinWhatARestoreTakes` and `oneLargeCommandDoesNotTakeTheStateBeyondThat`.

**Cost.** Near the limit, a very large load is refused that used to be the last one taken.

A first attempt only raised the limit, and was taken back when one node of two stopped answering. The checkpoint that follows a restore now [holds fewer copies of the state](dropped-data-returns-without-its-files.md), and the same backup was restored four times of four at 384 MiB.

**Still open.** The metadata's memory is not reserved (`UnreservedStateTest`). Those 38,250 batches leave 85 MB of a heap of 128 MiB in use, and `datasets` then runs out of heap, on the original as on the restored cluster.
A reservation in the budget would not help there, by the plan's figures: the floors of the other uses leave it a small part of what the state takes. It was not built. The listing needs pages, or the smallest node more heap.
