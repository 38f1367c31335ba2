# A copy of a folder from before 0.7.0 could act on its original

**Found by** the author of [the last fix](drill-without-a-restore-drops-the-original.md), which left it.

**How it showed.** In the test: a folder of format 6 started with other seeds, and kept its cluster's id.

**Cause.** It has no note of its place, and no note meant any place.

**Fix.** Such a folder exits 2 until the operator gives `--moved` or runs `cluster restore`. A restore leaves a note that allows any place once. The restore of an earlier release does not count, as the folder may have been copied since.

**Test.** `FolderPlaceTest.aFolderFromBeforeFormat7NeedsTheOperatorsWord`.

**Cost.** An upgrade from 0.6.0 or earlier needs `--moved` at each node's first start. `cluster start` gives it by itself.
