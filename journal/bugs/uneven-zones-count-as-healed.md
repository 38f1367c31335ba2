# Three uneven zones counted as healed

**Found by** an independent test of storage and membership.

**How it showed.** With zones of three, one and one nodes, `cluster status --wait` exited 0. The loss of the first zone stopped the cluster.

**Cause.** The policy dropped the promise of a zone in silence where the votes could not be spread.

**Fix.** Such a cluster is not healed, and its status says why. `cluster create`, `drain` and `remove` say so too.

**Test.** `AssessSurvivalTest.threeZonesThatCannotLoseOneAreNotHealed`.

**Cost.** `cluster status --wait` exits 3 until the small zones get nodes, or the nodes name fewer than three zones.

Creation is not refused, because more nodes may be about to join.
