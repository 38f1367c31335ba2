# A later job's entities ignored a source without rows

**Found by** an independent test of the core.

**How it showed.** `lib1:1` and `lib1:2` had no source. After a first load of `lib1` was undone, `one_per_source` parted them in a full job, and not in a later one.

**Cause.** A record now belongs to the source that its id names, also if that source is empty. The later job's guard still looked only at batches with rows.

**Fix.** The guard takes the names from `LinkedSources`, as the full job does.

**Test.** `IncrementalEntityFlowTest.soTheyDoWhileThatSourceIsEmpty`.
