# `cluster remove` said to drop a job that does not exist

**Found by** an independent test of the fixes to removal.

**How it showed.** It named "job entities-2".

**Cause.** Every run that needs a stranded file was called a job.

**Fix.** It names the job that the run belongs to.

**Test.** `FindStrandedTest`.
