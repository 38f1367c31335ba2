# A later job with few changes passed 1.25 times the mean

**Found by** an independent test of later jobs.

**How it showed.** With five new records a night on five nodes, the workers made 476, 476, 214, 7 and 0 comparisons.

**Cause.** Only the changed side was thinned, so the least tile was one record against a whole stored sub-block.

**Fix.** If a change round's plan passes 1.1, `Planner.levelOut` moves the excess as strips: ranges of a tile's numbered pairs, as in PairRange. `TileStrip` scores one as up to three rectangles. The coverage check demands that the strips of a tile meet.

**Test.** `LaterBalanceTest`.

**Not taken.** Ranges of members would need a count of their owned pairs, and so another stage. Numbered pairs need only the tile's total.

**Cost.** Each strip reads its stored sub-block once more.
