# A listing gave counts from different moments

**Found by** an independent test of release 0.4.0.

**How it showed.** Beside a writer, a source had 110 live records and its data set 15.

**Cause.** Counts that the log lacks were filled in from later reads.

**Fix.** The listing has its position, and a count is left out if its source has changed since.

**Test.** `OneMomentTest.aListingLeavesOutACountThatIsNewerThanItsBatches`.

**Cost.** Such a count is missing more often while loads run.
