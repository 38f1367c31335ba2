# A crafted id makes compaction bring back a record that an older release deleted

**Found by** an independent test of the new id indexes.

**How it showed.** After an upgrade, an id with the hash of a deleted one was loaded, and the next compaction brought the deleted record back.

**Cause.** An old deletion has no check, so the crafted id seems to override it, and the merge drops it. The record itself had gained a check.

**Fix.** A merge carries an old deletion along even if a later entry has its hash (`CarriedDeletions`). Within one batch a checked entry counts as later than an unchecked one, so the later record stays.
A large merge now writes its deletions before its rows: spread over all its batches, an old deletion would have ended its own record's new version.

**Tests.** `OlderDeletionsTest`. Its cases with a crafted id failed before. The random histories of `CompactionTest` passed with 200 seeds.

**Cost.** An old deletion whose record was loaded again keeps its 21 bytes for as long as other deletions do.

**What failed.** Carrying every old deletion is wrong. A merge moves entries past batches of another source, or of none, and the deletion would end a record that one of those has loaded again.
So it was dropped there, and a crafted id in such a batch still brought the record back. Never moving a deletion kept alternating batches from ever being merged.

**The second fix.** The deleted row still has its check, in a batch before the merge. So where an old deletion would pass a live row with its hash, the merge writes a checked deletion for each id that it ended.
The plan lists the earlier indexes whenever any deletion is moved past another batch, as no entry tells that it is old. They are read only if such a row turns up.
Such a merge waits while an earlier batch lacks checks. A crafted id that the old release itself had loaded after the deletion dropped it too, and no longer does.

Five cases of `OlderDeletionsTest` failed before, and `CompactionTest` passed with 400 seeds. I also tried random histories with old deletions and later crafted ids. They passed with and without the fix, so I did not keep them.

**Its cost.** Those plans are larger, and start again if a dump frees an earlier index. While an undo could bring back a dump from before 0.5.0, deletions that may concern it are not moved past other batches, so some batches stay apart until that source's next load.
