# `evaluate` measured at threshold 0 if the job committed as it began

**Found by** an independent test of release 0.4.0.

**How it showed.** Precision was 0.111 instead of 1.0, with exit 0.

**Cause.** A report gives the threshold 0 until the commit, and the next request found the job committed.

**Fix.** `JobRead.threshold` uses only the report of a committed job. Otherwise it asks for the pairs, which fails in the usual way, or shows that the report can be read again.

**Test.** `ReadingClientTest.aJobHasNoThresholdBeforeItsCommit`.
