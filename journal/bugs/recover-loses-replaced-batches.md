# Recovery from an old log finds no files for a source that was replaced since

Open. The manual had it as a caveat. `RecoveryIT` now reproduces it: after two replacements and the loss of every newer log, a job fails with "every copy of file".

**Cause.** The replaced batch's files are deleted once no undo needs them. Only compaction waits for a [checkpoint](../checkpoints.md) before it deletes.

**Tried.** Counting each release of replaced batches as a compaction, in `TidyDatasets`, made the test pass. It was not kept, for two reasons that come from reading, not from a run:

- No garbage at all is deleted until the checkpoint is written. Dropping a job releases batches too, so `drop` could stop freeing space on disks that another program keeps full.
- A night of 4,000 replacements would encode the whole state under its lock again and again.

A fix should hold back only the replaced files, and take that checkpoint once the loads pause. It needs a new command, so that older logs replay as before.

**Test.** `RecoveryIT.anOldLogLeavesASourceThatWasReplacedSinceReadable` is expected to fail.

**Wrong guess.** The test first passed without any fix. The likely reason: the rolled-back disk happened to hold the old files. It now empties that store.
