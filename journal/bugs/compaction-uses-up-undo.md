# After a compaction, loading a bad dump again used up its undo

**Found by** an independent test of the fixes to the order of changes.

**How it showed.** Batches without a source, none of which reached the source, were merged. The next load of the same dump then counted as a new one.

**Cause.** [An earlier fix](undo-skips-dump-after-sourceless-batch.md) judged by the ranges of ids at the second load, and a merged batch has the union of its parts' ranges.

**Fix.** A dump is marked when a batch that reaches it is added.

**Test.** `RepeatedDumpTest`.
