# `verify` called a job sound whose records had lost a file

**Found by** an independent test of [the fix for lost analyses](verify-misses-lost-analysis.md).

**How it showed.** A batch that only a job still kept had no copy left. `verify` exited 0, and `backup` failed until the job was dropped.

**Cause.** `verify` read the job's records only where its sample fell.

**Fix.** It has the copies of the job's snapshot checked too, and exits 1 if a file that is still part of it has none.

**Test.** `AbsentHolderIT.aJobWhoseInputIsLostIsNotSound`.

**Cost.** The holders read every copy of the job's records.
