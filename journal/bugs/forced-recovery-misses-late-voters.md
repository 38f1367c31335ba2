# A forced recovery took a new id without need

**Found by** a tester who repeated `RecoveredIdIT`.

**How it showed.** In one of 13 runs, the cluster got a new id although all voters were up.

**Cause.** A voter is silent while it starts its server. The first search missed two, and their later answers were not judged.

**Fix.** `GroupBootstrap` searches again when a node with a log answers late.

**Test.** `RecoveredIdIT.aRecoveryKeepsTheIdIfTheOtherVotersAnswerLate`.

**Cost.** None.
