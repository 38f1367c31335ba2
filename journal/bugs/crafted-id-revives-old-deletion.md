# A crafted id makes compaction bring back a record that an older release deleted (partly open)

**Found by** an independent test of the new id indexes.

**How it showed.** After an upgrade, an id with the hash of a deleted one was loaded, and the next compaction brought the deleted record back.

**Cause.** An old deletion has no check, so the crafted id seems to override it, and the merge drops it. The record itself had gained a check.

**Fix.** A merge carries an old deletion along even if a later entry has its hash (`CarriedDeletions`). Within one batch a checked entry counts as later than an unchecked one, so the later record stays.
A large merge now writes its deletions before its rows: spread over all its batches, an old deletion would have ended its own record's new version.

**Tests.** `OlderDeletionsTest`. Its cases with a crafted id failed before. The random histories of `CompactionTest` passed with 200 seeds.

**Cost.** An old deletion whose record was loaded again keeps its 21 bytes for as long as other deletions do.

**Still open.** Carrying every old deletion is wrong. A merge moves entries past batches of another source, or of none, and the deletion would end a record that one of those has loaded again.
So it is dropped there, and a crafted id in such a batch still brings the record back (`itOutlivesAnIdWithItsHashInABatchThatItIsMovedPast`).
The deletion has no id by which to tell the two cases apart. Never moving it would keep everything before it from being merged, in every upgraded data set of that kind.

**Not tried.** The deleted row still has its check, in a batch before the merge. So the merge could write a checked deletion for each earlier row with that hash and another id. Its plan would have to list and pin those earlier indexes, in every data set with batches both with and without a source, as no entry tells that a deletion is old.
