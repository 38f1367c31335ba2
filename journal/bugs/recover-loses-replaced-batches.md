# Recovery from an old log found no files for a source that was replaced since

**Found by** a reading of the manual, which had it as a caveat.

**How it showed.** After two replacements of a source and the loss of every newer log, `cluster recover` succeeded and the next job failed with "every copy of file".

**Cause.** The replaced batch's files were deleted once no undo needed them. Only compaction waited for a [checkpoint](../checkpoints.md) before it deleted.

**Fix.** The files of a released batch are garbage as before, but `HeldFiles` keeps them on the disks until a checkpoint covers their release. Releases count towards a checkpoint's place in history, so a recovery prefers it to a log that still lists them.

- Only those files wait. A dropped job's results go at once, and dropping a data set frees all its files, held ones too.
- `CheckpointSchedule` takes the checkpoint when releases pause for 2 s (5 ms a kept batch in a large state, at most a minute), or when 256 MiB are held.
- Holding starts with a log's first `ReleaseBatches`, which takes the place of `TidyDatasets`. Earlier logs replay as before.

**Tests.** `RecoveryIT.anOldLogLeavesASourceThatWasReplacedSinceReadable` was the known issue's test. `HeldFilesTest` and `CheckpointScheduleTest` show the rest.

**Cost.** A command and a field in format 5. Up to about 256 MiB of replaced files stay a little longer. While too few nodes can take a checkpoint, they stay, [unless the disks are full](dropped-job-frees-nothing-on-full-disks.md).
An old log still brings back a data set that was dropped since, without its files: waiting there would keep `drop` from freeing full disks.

**Tried first.** Counting each release as a compaction made the test pass. But then no garbage at all goes until the checkpoint is written, and a night of 4,000 replacements encodes the state again and again.

**Wrong guess.** The test first passed without any fix. The likely reason: the rolled-back disk happened to hold the old files. It now empties that store.
