# A renaming beneath linked overrides stopped the cluster

**Found by** a tester of the limits.

**How it showed.** 39,060 rows of `together` joined 280 records pairwise. A load with `--renamed` then stopped all changes, to every data set, for longer than the tester's 330 s.

**Cause.** The command added the renamed decisions one by one, and each walked its whole group, under the lock of the replicated state. Ending a record's decisions one by one was quadratic too.

**Fix.** `RenamedDecisions` finds repeats in a hash table, and checks all decisions in one pass, as an import does. `DecisionGraph.removeAll` passes each record once.

The first form of the fix kept one decision for each pair of sides, although an earlier renaming can leave several. A tester found that by reading, and no command showed it. It now keeps all.

**Test.** `RenamedDecisionsTest`.

**Cost.** None. The refusal now names the decision that parts the records, where it said "this".
