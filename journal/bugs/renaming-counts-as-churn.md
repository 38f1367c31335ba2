# Renamed records halted a standing order

**Found by** a tester.

**How it showed.** After 3,000 records were renamed, deleting the same 600 others twice halted the order, and the message blamed the renamed source.

**Cause.** The guard took the smaller of two overestimates. The sum of the counts had each record that left and came back, and the list of changes had each renamed record as removed.

**Fix.** The count follows each changed id through the renamings since the base, and drops it if the record has kept its entity.

**Test.** `ArchiveTest.renamedRecordsAreNoChurnBesideRecordsThatCameAndWent`.

**Cost.** Only a count record by record pays: it reads the table of renamed ids, and looks up the renamed ones in groups. It misses a record that left or moved if another member of its own entity took its id.
