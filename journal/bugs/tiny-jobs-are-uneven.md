# A tiny job can pass 1.25 times the mean (open)

**Found by** a reading of the documents of release 0.4.0.

**How it shows.** Zipf blocks whose largest has 60 records, on five workers.

**Cause.** A block of up to 64 records is never split, and has up to 2,016 pairs. A sub-block has at least 32 records.

**Not fixed.** No fix holds at every size: one pair on five workers is five times the mean. Splitting smaller blocks would only move the boundary, and was not tried.

**Tests.** `SkewTest.aTinyJobIsBalanced`, a known issue. `aJobOfTwentyThousandPairsAWorkerIsBalanced` passes on 2 to 100 workers.
