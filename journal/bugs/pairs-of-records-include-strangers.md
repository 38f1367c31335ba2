# `pairs --record` on a later job gave other records' pairs

**Found by** an independent test of later jobs.

**How it showed.** It gave 179,489 rows for 23,854 pairs.

**Cause.** The rank lists of one file are searched for all requested records, so a record was found in a block that it had left. Its tiles got an empty set of records, and `PairScan` took an empty list for all pairs. Equal 32-bit hashes could do the same in a full job.

**Fix.** An empty list selects nothing, and null stands for all. `RecordIndex` marks no tile without a record.

**Test.** `LayeredReadersTest.aFilteredReadOfAnyJobEqualsThatFilterOverAllPairs`.

**Why the older test missed it.** Its layers were cut out of full jobs, and so inherited no rank lists.
