# Two tables of partitions could share one cache key

**Found by** reading the code, in an independent test of release 0.4.0.

**How it showed.** Only in a unit test: on 40 nodes, tables that differ in two tasks' holders had the same version. Leader and workers cache tables by it, so a task could have been sent to the wrong nodes.

**Cause.** The version was `Arrays.hashCode` of the holders' positions, whose multiplier is 31.

**Fix.** It is the 64-bit XXH3 of the whole table.

**Test.** `TaskRangeTest`.

**Cost.** The table is encoded once more whenever a partition moves.
