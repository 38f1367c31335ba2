# A result with an outcome for most pairs ended each node that read it

**Found by** two independent tests of jobs on small nodes.

**How it showed.** 2,400 records with 20 comparisons committed on `512m` nodes. Then one `pairs` left four of five nodes down. From 3,000 records on, the job failed on the leader with a bare `OutOfMemoryError`.

**Cause.** The histogram had an entry for each distinct outcome, so up to one for each pair. The leader merged it, and each reader boxed it into a tree. Splitting a large component kept two more tables of all outcomes.

**Fix.** `Histogram` has at most 65,536 entries. Beyond them it counts by score, and then in bins whose width doubles from 1/64. It always has the finest level that fits, so `verify` gets the manifest's bytes in any order. A sum of hashes keeps that check as sharp as before. The histograms of 0.4.0 are streamed into this form, one large manifest at a time. `countPairs` reads the files if its limit cuts a bin. The matches of a large component are sorted by their score's bits, without a table of ranks.

**Test.** `HistogramTest`, and `LargeReadsIT.aResultWithAScoreForMostPairs`. By hand, a result that 0.4.0 had committed was read, verified and resolved after the upgrade, on three `512m` nodes.

**Cost.** The coarse levels are a new encoding in the manifest. Such a report has bins, and says so in `score_bin_width`. Entities that 0.4.0 stored for such a result are computed once more.

Bins that are fixed by the model's range would be simpler, but one veto of -1,000 makes them all coarse. Refusing such a job would refuse trained weights.
