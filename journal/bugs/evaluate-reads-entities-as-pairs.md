# `evaluate` read entities as pairs under five more headers

**Found by** an independent test of the clients.

**How it showed.** A perfect job got an F1 of 0.44 under `id,match_group`, and 0.86 under `master_id,id`. `cluster_id,id_x,id_y` gave 0.

**Cause.** Only the second column was checked for the shape of entities, and a word such as "match" outweighed "entity" or "group".

**Fix.** Both columns are checked. Recurring values under such a word are refused, unless each is one of its own records. The sides `x` and `y` count like `l` and `r`.

**Test.** `EvaluationTest.badLabelsAreRefused` and `entitiesStandForAllTheirPairs`.

**What the first fix broke.** It refused `entity_id,duplicate_id` and `identity,alias`.
