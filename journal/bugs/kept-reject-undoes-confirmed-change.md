# `--replace --rejects` brought back a deleted record, and reverted a confirmed update

**Found by** an independent test of the first fix for [rejected-record-leaves-holding](rejected-record-leaves-holding.md). No release had this.

**How it showed.** Of the rejected ids that another client changed during a dump, 4 of 11 deleted ones were live afterwards, and 3 of 12 updated ones had their old value.

**Cause.** The stored versions of rejects were copied into the batch once, and the batch was confirmed whatever had changed since.

**Fix.** The copy is made with the counts, of the same state, and like them holds only if the log finds the source unchanged. Otherwise it is made
again, also by a node that confirms an overtaken batch. A failure to read the stored versions fails the load, whatever `--max-shrink` is.

**Test.** `StoredVersionsTest.changesBetweenTheCopyAndTheConfirmationStand` and `theNodeThatConfirmsAnOvertakenDumpCopiesAgain`.
On real nodes, 204 changes during four dumps all stood.

**Not chosen.** A second batch for the kept records would spare the index's rewriting, but `undo`, compaction and the counts take one load for one batch.
