# What was dropped before a forced recovery returned without its files

**Found by** a review of the documents against the promises.

**How it showed.** A recovery from a log that ended before a drop listed the job or data set again, and every read of it failed.

**Cause.** Replaced batches waited for a checkpoint, but a drop deleted at once.

**Fix.** The files of dropped runs and data sets wait too, so the recovery finds either them or a checkpoint that has the drop. Entries up to format 6 replay as they did.

**Test.** `ForcedStartTest.aDropDeletesNoFileThatAnOlderLogLists` and `nothingGoesWhenTheLastJobOfADroppedDataSetIsDropped`.

**Cost.** A checkpoint follows each burst of drops, also those of ended exports. Their room is free 2 s later, or up to a minute later for under 256 MiB in a large cluster.

This fix made checkpoints common where they had been rare, and a trial at the metadata's limit showed their price. With 17 MB that do not compress, on a node of 384 MiB, only the first checkpoint fitted the heap.
A checkpoint or snapshot is now built from parts, and a node streams a checkpoint to its disk. The same trial then saved four of four. It has no test of its own, as it needs a small heap.

An independent test found that a drop freed nothing in a cluster with fewer live nodes than copies. The files now go once every live node has the checkpoint (`CheckpointsTest.droppedFilesGoOnceEveryNodeThatIsLeftHasIt`).

On disks too full for the checkpoint, dropped files still went first. [A note of the drop](job-dropped-on-full-disks-returns.md) has closed that gap.
