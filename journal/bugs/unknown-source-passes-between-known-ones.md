# A source that never existed can give an empty table

**Found by** a tester's record of requests. **Open.**

**How it showed.** After `revert --to`, `changes`, `published` and `merged` took `--source lib2` with exit 0, where only `lib1` and `lib3` existed.

**Cause.** A source counts as known if a batch's range of ids overlaps its own. A batch of several sources covers all names between them.

**Fix to try.** Keep the names of the published sources with the catalogue, and ask those in `CatalogueReader` and `MergeFlow`. No code was tried.

**Test.** `MergeFlowTest.soIsOneWhoseNameLiesBetweenThoseOfABatch`, a known issue.
