# Pairs of two sources were read as entities

**Found by** an independent test of answers, as a lead.

**How it showed.** Labels headed `customer_id,legal_entity_id` came with `--source a --source b`. `evaluate` took the second column for entities, and counted no pair as right.

**Cause.** The header alone chose the kind, and the second source was ignored.

**Fix.** Two sources state that there are two columns of ids, so a header of entities is refused with them.

**Test.** `EvaluationTest.twoSourcesAreRefusedUnderAHeaderOfEntities`.
