# Ids or keys that were crafted to have one hash counted as equal

**Found by** a reading of the documents of release 0.4.0.

**How it showed.** Two ASCII texts of 301 bytes, which differ in two letters, have the same XXH3-128 hash. They follow from the hash's public constants.
As ids, one record replaced the other. As keys, their records became a pair.

**Cause.** Index files held only an id's hash. A long key travels as its hash, and big keys are known by theirs. Entity rules abridged long ids to that hash too.

**Fix for ids.** An index entry of version 2 adds a check to its hash (`IdHash`). An id of up to 16 bytes needs only its length, as every step of XXH3-128 can be undone for such a text.
A longer one has half of its SHA-256. Entries still sort by XXH3, so indexes of both versions merge, and nothing is rebuilt. An old entry stands for every id with its hash, as it did.

**Fix for keys.** A job hashes its keys with SHA-256, and so do entity rules their long ids. A key that travels as its code can no longer read like a hash.
Entity rules keep only 64 bits of a key, and two keys with the same lower half took five billion tries to find. The halves are now folded with a random number of the run (`ComparedRecordsTest`).
The manifest's version tells which hash an older result has. Runs that were under way start again, as at any upgrade.

**Tests.** `LookupTest.idsWithOneHashAreTwoRecords` and `keysWithOneHashAreTwoBlocks` were the known issues.
`SnapshotTest` and `CompactionTest` play their random histories with colliding ids, and with indexes of both versions. See also `CraftedIdsTest` and `LookupTest.anOlderResultKeepsTheHashOfItsKeys`.
The mixed histories found a fault in the first attempt: an old entry that sorted early spoiled a load's count of added records.

**Cost.** An index entry takes 21 bytes for 20, and 37 if its id has over 16 bytes. Each such id, and each key, takes one SHA-256. A run with entity rules logs one more decision.
At 5e03383b against 0.4.0, as medians of three runs, the night's load took 3.4 s for 3.5, and its jobs 3.8 and 2.6 s for 4.1 and 3.0. A load of 3 million ids of 36 bytes took 2.0 s for 1.9.
That processor has SHA instructions; one without was not timed.

| not taken | why |
| --- | --- |
| SHA-256 alone in the index | Old batches would have to be indexed again before any load, and their deletions have no ids to hash. |
| Compare the ids where hashes are equal | Every update has an equal hash, so settling would read the ids of all replaced records. |
| A check of 64 bits | Texts with one XXH3 hash are plentiful, so 2^32 tries would break it. |
| A secret seed for each cluster | It spoils stored indexes, and XXH3 makes no promise even then. |

**Still open.** A record in a batch of an earlier release has no check, so an id that is crafted against it still replaces it (`CraftedIdsTest.aRecordOfAnOlderReleaseStaysBesideOneWithItsHash`).
That ends when its source is loaded again or its batch is merged. Closing it at once needs every old index rebuilt at the upgrade, which was not built.
