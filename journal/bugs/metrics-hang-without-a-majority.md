# A leader's metrics hung while it had no majority

**Found by** an independent test of the operator's tools, which saw it once.

**How it showed.** `/metrics` gave no answer in 10 s, which is when Prometheus gives up. So the node's own figures were lost just when they mattered.

**Cause.** Two gauges query the metadata, and each query is tried for 20 s.

**Fix.** A gauge of the leader is left out after 2 s.

**Test.** `MetricsTest.aLeaderWithoutAMajorityAnswersBeforePrometheusGivesUp`, whose scrape took 20 s before.

**Cost.** An overloaded leader may leave out `files` and `jobs` too.
