# A job that was dropped on full disks returned without its files

**Found by** the author of [the last fix](dropped-data-returns-without-its-files.md), which left it.

**How it showed.** In the test: full disks refused the checkpoint, the dropped files went first, and a forced recovery from an older log listed the job again.

**Cause.** Only a checkpoint carried a drop, and it has no fixed size.

**Fix.** The state lists the drops since the last checkpoint. Before files go early, three nodes write that list in place, into room that is never free (`DropNotes`). A forced recovery drops the same again.
A note counts only for a state from before its drop, so it spares a data set that was loaded again, and a job that a restore has brought back.

**The same mistake elsewhere.** The pages of a replaced publication counted as dropped, and so could go early too. They now wait like the list that names them (`HeldFiles.holderOf`).

**Test.** `CheckpointsTest.aRecoveryFromAnOlderLogRepeatsTheDropsOfFullDisks` and the two after it; `LostHistoriesTest.fullDisksDoNotFreeWhatAReplacedReferenceListed`.

**Cost.** 256 KiB on each storage node, two calls and a field in format 8. Where that room was never set aside, a drop needs a free block on three nodes.

A note names jobs and data sets only. [Publications](replaced-publication-returns-without-records.md) have an entry of their own.
