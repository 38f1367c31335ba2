# The plan of an earlier release's job failed after an upgrade

**Found by** an independent test of the fixes for older results.

**How it showed.** `GET /v1/jobs/J/plan`, which the job's web page reads, failed for a job of 0.4.0 that blocked on `vol 2a` with `numbers`.

**Cause.** A result stores only the hash of a large block's key and one member. The plan makes that member's keys again to spell it, and today's normalizers made other keys.

**Fix.** Such a block is listed with its figures, and a key of rule 0 with empty lists. The page calls it a key of an earlier release. Showing today's key instead would name a block that the job did not have.

**Test.** `LookupTest.aPlanListsABlockWhoseKeyTodaysNormalizersDoNotMake`.
