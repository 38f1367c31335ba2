# A harvest without evidence counted as whole, and one that counts from 1 as damaged

**Found by** a reading of the journal.

**How it showed.** Pages 1 and 3 removed the records of page 2, if the server gave no token, cursor or size. A whole harvest whose first cursor was 1 was refused.

**Cause.** No sign of a gap was taken for proof of none, and the cursor was taken to start at 0.

**Fix.** A step between two files needs one of the three signs. A first cursor of 1 is the start if its page has several records.

**Test.** `HarvestsTest.aHarvestThatCannotBeShownWholeRemovesNothing` and `aServerMayCountItsCursorFromOne`.

**Cost.** Such a server breaks the protocol, which demands the repeated token. Its records go only by deletions.
