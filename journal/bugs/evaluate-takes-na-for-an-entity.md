# `evaluate` took `NA` and `NULL` for an entity or a record

**Found by** an independent test of the clients.

**How it showed.** Records without a cluster, as R saves them, became one true entity. A perfect job got a recall of 0.33.

**Cause.** Only an empty cell counted as missing, and the check for strange ids counted `NA` once.

**Fix.** The marks that `load` knows are refused as an id that names no record, and as an entity of several records unless one of them has that id. Refusing them everywhere would refuse Namibia.

**Test.** `EvaluationTest.badLabelsAreRefused`.
