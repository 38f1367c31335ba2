# A merged table held all of an entity's ids in memory

**Found by** an independent test of the limits.

**How it showed.** `merged` refused every table if one entity's ids took over 64 MiB or half a heap.

**Cause.** The merging task sorted them in memory, and stored the row as one page.

**Fix.** Beyond 8 MiB they are sorted on disk and stored as pages of their own, which the writers of CSV and JSON take one by one.

**Test.** `EngineRecordsTest`.

**Cost.** None for smaller entities.

Parquet keeps the limit, as its writer takes only whole rows.
