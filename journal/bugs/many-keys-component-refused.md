# A component of 1,500 records with many keys was refused on small nodes

**Found by** an independent test of [the fix for long ids and keys](long-ids-and-keys-fill-the-heap.md), which caused it.

**How it showed.** With 1,302 keys a record and 500 distinct conflicts, `entities` refused on `384m` nodes what had worked before.

**Cause.** The owner's estimate had begun to count its table from keys to classes, which took a list of about 96 bytes for each key.

**Fix.** `RowsByKey` is two sorted arrays, of 12 bytes a key.

**Test.** `EntityRulesTest.theKeysOfAClassCountTowardsTheHeap` now bounds the estimate from both sides. Its old lower bound was the size of the lists.

**Cost.** A binary search in place of a hash look-up.
