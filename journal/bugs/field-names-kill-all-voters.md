# Field names of many sources ran every voter out of memory

**Found by** an independent test of release 0.4.0.

**How it showed.** With 4,000 sources of 200 columns on 512m nodes, the voters ended at their next snapshot, and the cluster did not start again.

**Cause.** Each batch had its own map of field names, of about 13 KB on the heap and 7 KB encoded. A snapshot held the plain encoding several times at once. Nothing bounded the state.

**Fix.** Batches share names and lists of names, on the heap (`FieldSizes`) and within each encoded document (`FieldSizesCodec`), which also shrinks the answers to queries.
The state is compressed while it is encoded, and decoded from the stream, so only the compressed bytes are ever whole. The plain state of an older snapshot or checkpoint is compressed as it is read.
The leader refuses loads that add records, and new jobs, once the encoded state passes a quarter of the smallest heap (`StateLimit`). It measures again after a sixteenth of that has been logged. The list of runs no longer carries their inputs and results.

**Test.** `StateSizeTest`, and `FullStateTest` for repeats and removals at the limit.

**Cost.** Format 5. A measurement encodes the state under its lock, as a snapshot does. One field's size is now found by a scan.

**Wrong guess.** Streaming alone would not have done: seven kept jobs and the undo hold nine nights of batches, whose maps come to about 470 MB by calculation.
The limit is checked before the log, so it could refuse the repeat of a saved batch; such a refusal goes through `RefuseBatch` or `RefuseStart`, which answer with the first result.

With the memory fixed, the start was still [too slow after nine nights](slow-start-after-many-nights.md).
