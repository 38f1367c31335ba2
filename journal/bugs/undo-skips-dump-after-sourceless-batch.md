# `undo` also took back an earlier dump, if a batch without a source lay between two loads of it

**Found by** an independent test of the core.

**How it showed.** After a dump, a deletion without `--source` and the same dump again, `undo` gave the holding from before the first dump.

**Cause.** The fix that lets repeats of one dump count as one looked only at the source's own batches to decide that they were in a row.

**Fix.** No batch that may reach the source's ids may follow the earlier load.

**Test.** `UndoTest.aChangeWithoutASourcePartsTwoLoadsOfOneDump`.
