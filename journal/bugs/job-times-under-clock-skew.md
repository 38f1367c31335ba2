# A job's times are wrong under clock skew (open)

**Found by** a reading of the documents and the code of release 0.4.0.

**How it shows.** A job reads 0 s or 400 days.

**Cause.** The submitting node, each leader and the node that cancels or reports each stamp their own wall clock.

**Not fixed.** No fix was tried. Stamps by the leader alone would still jump when it changes; elapsed times would have to be logged as durations by each leader.

**Test.** `RunTableTest.aRunsDurationDoesNotDependOnTheClockOfTheNodeThatEndsIt`, a known issue.
