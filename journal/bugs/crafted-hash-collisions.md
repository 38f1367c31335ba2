# Ids or keys that were crafted to have one hash count as equal (open)

**Found by** a reading of the documents of release 0.4.0.

**How it shows.** Two ASCII texts of 301 bytes, which differ in two swapped digits, have the same XXH3-128 hash. They were worked out by hand from the hash's public constants.
As ids, one record replaces the other. As keys, their records become a pair.

**Cause.** Index files hold only an id's hash. A long key travels as its hash, and big keys are known by theirs.

| fix | what it would take and cost |
| --- | --- |
| SHA-256 for ids | Every stored index is sorted by XXH3, and a new load is settled against those. All would have to be rebuilt from their segments before the first load or job. |
| Compare the ids where hashes are equal | Stored data stays valid. But settling reads only indexes today, and would read the ids of every replaced record from both batches. Loads, compaction and look-ups would each need room for two ids under one hash. |
| SHA-256 for keys | Older results can be read without their keys. But a key of 24 bytes took 95 ns against 19 to 28 on a busy machine, in every job. Short keys are grouped by a further, weaker hash of their code. |
| A secret seed for each cluster | It spoils stored indexes as SHA-256 does, and XXH3 makes no promise even then. |

None keeps both the stored data and the main job's speed, and none was built.

**Tests.** `LookupTest.idsWithOneHashAreTwoRecords` and `keysWithOneHashAreTwoBlocks`, known issues.
