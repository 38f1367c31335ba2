# Near the limit on metadata, a voter held two states

**Found by** a reading of [the fix for slow starts](slow-start-after-many-nights.md). No voter was seen to end by it.

**Cause.** A follower decoded a snapshot beside its old state. A forced recovery decoded a checkpoint beside the log's state. The services of an ended term kept a stopped server's state reachable while its log was replayed.

**Fix.** The old state is released before a snapshot is decoded, and when its server stops. Whoever still reads it gets "not now", so a failed restore can never be saved as an empty state.
The search for checkpoints keeps only the addresses and the count that it needs.

**Test.** `StateSizeTest.theOldStateIsGoneBeforeASnapshotIsDecoded`. The heap itself is not measured by a test.
