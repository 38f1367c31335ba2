# Over 1,000 files that started without a 245 were refused

**Found by** a reading of the journal.

**How it showed.** A folder with one untitled record in each file could not be loaded.

**Cause.** Their ids were kept in the log entry, for the node that confirms the batch.

**Fix.** They are in the upload's file of rejects and flaws.

**Test.** `ContinuationsTest.thousandsOfFilesMayStartWithoutATitle`.

**Cost.** One more stored file while such a batch waits.
