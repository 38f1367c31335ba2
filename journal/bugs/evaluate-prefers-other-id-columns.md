# A fix made `evaluate` take the ids of libraries for those of records

**Found by** an independent test of the readers' fixes.

**How it showed.** `id,match_id,library_id_1,library_id_2,label` and `entity_id,candidate_id` gave an F1 of 0, where 0.4.0 was right.

**Cause.** [The fix](evaluate-takes-wrong-columns.md) preferred two sided id columns anywhere, and took any first column that names an entity for one.

**Fix.** Sided columns count only if they overlap the first two, or follow a row's number. Only a cluster or a group stands before any id.

**Test.** More headers in `EvaluationTest.spacesAndTheOrderOfColumnsChangeNothing`.
