# One zone could hold all checkpoints

**Found by** a review of the documents against the promises.

**How it showed.** Only in the test: with all nodes without a vote in one zone, no other zone had a checkpoint.

**Cause.** Holders were chosen by their vote alone.

**Fix.** A checkpoint counts only once its holders would make a file durable (`DurabilityPolicy.isDurable`).

**Test.** `CheckpointsTest.noZoneHasAllItsCopies`.

**Cost.** At most one more copy.
