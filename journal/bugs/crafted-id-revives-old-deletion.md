# A crafted id makes compaction bring back a record that an older release deleted (open)

**Found by** an independent test of the new id indexes.

**How it showed.** After an upgrade, an id with the hash of a deleted one was loaded, and the next compaction brought the deleted record back.

**Cause.** An old deletion has no check, so the crafted id seems to override it, and the merge drops it. The record itself had gained a check.

**Fix.** None was built. Carrying every old deletion along would do, and changes what all upgraded clusters merge. It is a case of [the older bug](crafted-hash-collisions.md).

**Test.** `CompactionTest.aDeletionOfAnOlderReleaseOutlivesAnIdWithItsHash`, a known issue.
