# `evaluate` gave wrong figures for labels with a row number or a cluster in front

**Found by** an independent test of the clients and the preset.

**How it showed.** With running numbers as ids, `pair_id,id_l,id_r,label` and `cluster_id,book_id` gave an F1 near 0 for a perfect job.

**Cause.** The first two columns were taken for a pair, and the row's number passed for a record.

**Fix.** `LabelColumns` takes two id columns whose names differ only in their side. A first column that names a cluster holds entities. A row's number with no such two is refused.

**Test.** `EvaluationTest.spacesAndTheOrderOfColumnsChangeNothing` and `aHeaderThatLeavesTheIdsOrTheLabelInDoubtIsRefused`.
