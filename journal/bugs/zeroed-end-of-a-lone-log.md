# A lone voter lost the zeroed end of its log in silence

**Found by** a review of the documents against the promises.

**How it showed.** Only in the test. With `--tolerate 0`, a log whose last entries were zeroed counted as whole.

**Cause.** The unwritten part of a segment is zeros too.

**Fix.** A lone voter syncs the committed index to a second file before it answers (`ConfirmedIndex`). A log that ends before that index is damaged, and needs `cluster recover`. Among several voters, such a log counts as rolled back, as before.

**Test.** `DamagedSegmentTest.aLoneVoterMissesAnEntryThatItHasConfirmed`.

**Cost.** A second sync for each entry of a lone voter, and a file in format 7.
