# `--replace --rejects` brought back a deleted record, and reverted a confirmed update

**Found by** an independent test of the fix for [rejected-record-leaves-holding](rejected-record-leaves-holding.md).

**How it showed.** Of the rejected ids that another client changed during a dump, 4 of 11 deleted ones were live afterwards, and 3 of 12 updated ones had their old value.

**Cause.** The stored versions of rejects were copied into the batch once, and the batch was confirmed whatever had changed since.

**Fix.** Nothing is copied any more. `DatasetsTest.aDumpThatIsCutShortEndsNoHoldingEvenWithRejects` again expects that. No test stages the race.

**Cost.** A rejected record leaves the holding again, as in 0.4.0.

**Not tried.** Letting the log confirm such a batch only if nothing has changed those ids since the copy. Commit b6f9f7b has the readers' part, which reports the ids.
