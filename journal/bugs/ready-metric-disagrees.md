# `evenmatch_ready` was 1 while `/ready` answered 503

**Found by** a comparison of the documents with the code.

**How it showed.** A node that the leader counted as down, or whose disk failed, still reported 1.

**Cause.** The metric had its own check, which asked only for a leader in reach.

**Fix.** Both use `ClusterRoutes.requireReady`.

**Test.** `MetricsTest`.

**Cost.** None.
