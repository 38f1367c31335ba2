# Explaining two entities of long records took over a minute

**Found by** an independent test of the fix that bounded a look-up's memory, which caused it. No release had it.

**How it showed.** For two entities of 450 records of 16 kB, whose only conflict was between their last ids, `explain` had no answer after 60 s. 0.4.0 took 6 to 9 s.

**Cause.** The records did not fit `RecordWindow`, so the right entity was fetched again for each left record. Each long pair also got a new scorer.

**Fix.** `LowScoreSearch` holds a block of left records for each pass over the right ones, and keeps one scorer. Blocks double from one record up to 4 MiB. It reports the same pair as before. The case took 9.6 s in one run on a busy machine.

**Test.** `LookupTest.theFirstLowScoreAmongLongRecordsIsFoundInFewPasses`.

**Cost.** Up to 4 MiB more of a look-up's share, and up to twice the pairs scored before the first conflict. Records of several MiB still take a pass each.
