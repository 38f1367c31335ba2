# A fix made `evaluate` refuse labels with two columns of clusters

**Found by** an independent test of the fixes to `evaluate`.

**How it showed.** The headers `id,entity_id,id` and `id,cluster_id_1,cluster_id_2` gave "the ids or the label are in doubt".

**Cause.** Any two like names counted as [the sides of a pair](evaluate-reads-pairs-as-entities.md).

**Fix.** Two equal names, and two columns of entities, are no pair.

**Test.** `EvaluationTest.spacesAndTheOrderOfColumnsChangeNothing`.
