# Looking up a record with a million keys ended its node

**Found by** an independent test of the documented limits.

**How it showed.** `pairs --record` of a record with 1,000 x 1,000 keys ended a `512m` node, and `explain` ran out of memory.

**Cause.** Each key became several small objects, about 250 bytes in all.

**Fix.** `KeyMaker.forEach` makes keys one at a time. `RecordIndex` keeps only a bit for each record and shard or split block. `explain` holds the hashes of one record, counts all keys and spells the first 10,000 of each list.

**Test.** `LargeReadsIT.recordsWithAMillionKeys`.

**Cost.** An explanation's lists of keys can be cut short. Three new fields give their full lengths.

Going through the arrays of `Keys` in place was suggested. But those take 60 MB for such a record, and `explain` needs two.
