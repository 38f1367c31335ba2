# On full disks, replaced files are freed without a checkpoint (open)

**Found by** a reading of the fix that lets full disks free them.

**How it showed.** Only in the test. A forced recovery from a log that still lists those files would find neither them nor a later state.

**Cause.** A checkpoint needs room, and those files may be the only room to be had.

**Fix.** Keeping them was the first design, and it [left full disks full](dropped-job-frees-nothing-on-full-disks.md). Deleting them first and saving at once would narrow the gap but not close it, and was not built.

**Test.** `CheckpointsTest.anOlderLogFindsItsFilesOrACheckpointAfterFullDisks`, a known issue.
