# After an upgrade from 0.2.0, an older job could replace a newer one

**Found by** an independent test of upgrades.

**How it showed.** Two jobs of 0.2.0 had a load between them. After the upgrade, `publish` took the older one after the newer, and 100 of 200 records left the catalogue.

**Cause.** An [earlier fix](upgraded-job-falsely-lacks-a-load.md) bounded an old job's last change by the data set's. Formats 1 and 2 kept no such position, and format 3 only that of a load's start, so the bound was too low.

**Fix.** The positions of the batches, which every format kept, count too.

**Test.** `DatasetTableTest.anOlderPinKnowsItsLastLoadWithoutTheOrderOfChanges`.

**Cost.** Of two jobs from before 0.6.0 with the same records, the older is refused if batches were merged between them.
