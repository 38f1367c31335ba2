# A checkpoint was not taken again when its holders were removed

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** Only in the test. After its three holders had left, a forced recovery from an old log would have found none.

**Cause.** A checkpoint was due only after a compaction or a release of batches.

**Fix.** It is also due once a holder is no longer a member, or is drained and so may be switched off. A dead holder is replaced when it is removed, or at the next checkpoint.

**Test.** `CheckpointScheduleTest.oneIsDueOnceAHolderIsNoMember` and `oneIsDueOnceAHolderIsDrained`.
