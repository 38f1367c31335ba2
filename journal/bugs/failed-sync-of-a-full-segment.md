# Ratis ignored a failed sync of a full segment

**Found by** a tester of release 0.7.0, from reading.

**How it showed.** Only in the test. The log went on after the last sync of a segment had failed.

**Cause.** Ratis closes a full segment with a helper that swallows errors, and then counts all its entries as durable.

**Fix.** The patch syncs the segment first. An error stops the server, like any failed write.

**Test.** `SegmentSyncTest`.

**Cost.** None: the close then finds nothing left to sync.
