# A batch within the limit on field names filled a small node's heap

**Found by** an independent test of the limits.

**How it showed.** 100 files of one row, each with 999 columns of its own, ended a `384m` node.

**Cause.** `ChunkJoiner` bounded a joined chunk by its cells, which allowed 79 rows of 79,000 columns. Each column takes several hundred bytes beside its cells, and joining copies them all.
This was worked out from the code, not from a heap dump.

**Fix.** The bound counts the columns too, so a joined chunk has under 25,000. The [limit on names](field-names-of-many-files-end-nodes.md) stays.
On one and on three `384m` nodes, three such batches now load, and the limit on metadata refuses the fourth.

**Test.** `ChunkJoinerTest.fewRowsWithManyFieldsOfTheirOwnDoNotBecomeOneHugeTable`, which failed before.

**Cost.** Such a batch has a few more segments.
