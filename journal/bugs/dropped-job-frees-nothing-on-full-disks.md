# On full disks, dropping a job freed none of its replaced batches

**Found by** an independent test of the fix that holds replaced files, which caused it.

**How it showed.** Another program filled the disks. After `drop job`, loads were still refused 45 s later. No release had this.

**Cause.** The files waited for a checkpoint, and the checkpoint waited for the room that they took.

**Fix.** If a checkpoint lacks holders only because disks are full, the held files are freed without it. What a compaction has freed still waits.

**Test.** `CheckpointsTest.heldFilesGoWithoutItOnlyIfTheDisksHaveNoRoomForIt`, which failed before.

**Cost.** Until [the checkpoint follows](full-disks-free-files-without-a-checkpoint.md), a forced recovery from a log older than those replacements finds no files for them. Setting room aside for a checkpoint would keep both promises, but the state has no fixed size, and a program that fills the disk takes a freed reserve first.
