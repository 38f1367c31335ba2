# `evaluate` took the cluster -1 for an entity

**Found by** an independent test of the clients, as a lead.

**How it showed.** Labels from a clustering tool were accepted with all records that are in no cluster as one true entity.

**Cause.** Only words counted as marks of a missing value.

**Fix.** An entity -1 of several records is refused, unless there is also a -2 or one of them has that id.

**Test.** `EvaluationTest.badLabelsAreRefused`.
