# The disk share's advice freed nothing

**Found by** an independent test of the fixes to the shares.

**How it showed.** A library deleted 139,000 of its 140,000 records, as the refusal advised. A load of two records was still refused.

**Cause.** Deleted records stay on the disks, and `undo` can bring them back. Small loads had [escaped the share](deletions-escape-the-disk-share.md) before, which hid that.

**Fix.** The refusal advises a smaller dump, which lowers the holding at once.

**Test.** `DiskShareTest.theRefusalsAdviceMakesRoom`.

**Not taken.** Counting only live records would let a library fill the disks by loading and deleting in turn.
