# A leader with round trips of 0.3 s is not replaced

Open. `benchmarks/cut-links.sh` [showed it](../half-cut-leaders.md): jobs of a second took 17.

**Cause.** Round trips of up to 0.4 s count as prompt, as a sound link around the world takes that long. The leader compares itself with the voters only when most contacts are not prompt.

**Not fixed.** It costs time, and no job stalls. A fix would compare round trips with the voters' own all the time; it was not tried.

**Test.** `FailureDetectorTest.aLeaderAThirdOfASecondFromAllOthersIsInDoubt` is expected to fail.

Two more figures of that script were not measured again, and have no test. With 1.1 s on all links a small job took 81 s, and no leader would do better.
A voter took 23 to 26 s to catch up after a cut of 30 s, as TCP backs off. `cluster status --wait` waits for it.
