# On full disks, replaced files are freed without a checkpoint

**Found by** a reading of the fix that lets full disks free them.

**How it showed.** Only in the test. A forced recovery from a log that still lists those files would find neither them nor a later state.

**Cause.** A checkpoint needs room, and those files may be the only room to be had.
No checkpoint was due afterwards either, so the gap lasted until the next replacement or compaction, however much room there was.

**Fix.** The state notes that files have gone early (`FreeHeldFiles`), and the checkpoint stays due until it is saved. The gap now ends one pause, of 2 s to a minute, after there is room.

**Test.** `CheckpointsTest.oneThatFullDisksRefusedIsTakenOnceTheFilesHaveMadeRoom`, which failed before.

**Cost.** A command and a field in format 5. While disks stay full, the leader encodes its state once a pause.

**What that left.** `anOlderLogFindsItsFilesOrACheckpointAfterFullDisks` loses the voters inside that gap. No order of steps closes it: on a disk without a free block, the files must go before the checkpoint can be written.
Keeping them was the first design, and it [left full disks full](dropped-job-frees-nothing-on-full-disks.md). Room that is set aside has to be freed before it is used, or be overwritten in place, and the state can outgrow it.

**The second fix.** Each storage node keeps a spare file of 1 MiB and twice its last checkpoint, and overwrites it in place (`ReservedFile`). No file goes before its checkpoint any more.
If the state has outgrown the spare on a disk without a free block, replaced files stay until there is room. That costs availability instead of data.
`anOlderLogFindsItsFilesOrACheckpointAfterFullDisks` now passes.
