# After a forced recovery, compaction deleted files that the lost history lists

**Found by** the author of [the last fix](recovery-deletes-files-of-the-lost-history.md), which left it.

**How it showed.** In the test: the first compaction after a recovery freed older batches. The missing voters' log lists them, and its later loads build on them.

**Cause.** Only files that the recovered log did not know were held.

**Fix.** All files from before a forced start stay until `cluster recover --discard`, whatever makes them garbage (`LostHistories.mayNeed`). Only a user's drop frees its files sooner, so that `drop` still makes room.

**Test.** `LostHistoriesTest`.

**Cost.** Until `--discard`, the disks hold up to one more copy of what was stored at the recovery. Batches that were compacted before their data set was dropped stay that long too.
