# A leader with a stalled disk stopped the cluster for 31 s

**Found by** an independent test of the documented time limits.

**How it showed.** The manual gives 20 s for a stalled disk and about 5 s for an election. Three more trials took 27 to 32 s.

**Cause.** The leader [stepped down](leader-with-stalled-disk-stops-cluster.md), and Ratis's followers notice that only after one or two election time-outs.

**Fix.** It first names a successor, which stands at once, and steps down only if that fails (`Abdication`). The same trial takes 22 to 23 s: up to 2 s until the next probe, its 20 s, and up to 1 s until the leader looks. With loads through all nodes, the longest gap was 23 to 24 s.

**Test.** `AbdicationTest` for the order, and `FailingDiskIT`. No test measures the time.

**Cost.** If the successor cannot take over, the step down comes up to 6 s later than before.
