# `match` within its limits ended nodes

**Found by** an independent test of the heap.

**How it showed.** Four commands of 245,000 pairs with ids of 1,000 bytes ended up to three of five `512m` nodes, as the client took each request to the next node.

**Cause.** Every pair had its own copy of the id, under a fixed share. A full heap ended only look-ups, and only at their next check, up to 250 ms later.

**Fix.** Each id is kept once, and the records, keys and pairs are announced to `WorkingMemory`. Every read starts within a share. `HeapReserve` tells its watchers as soon as the collector frees it, which ends every request that holds memory.

**Test.** `RouteMemoryIT` calls every described route six times at once. `OversizeAccountTest` has the turns, the refusal and the full heap.

**Cost.** Large requests take turns, one at a time in a heap under 2 GiB. A full heap also ends innocent requests, with 503. Short reads now wait for a look-up's share.

**What failed.** Two designs failed on paper. Holders that wait for more in steps deadlock. Writing an answer again with a larger share does not work for a load, whose body comes once. So a request waits once, for a generous amount.
The first fix also missed an archive with one file for each record, whose 2.7 million tiny columns filled the heap. Only the job's fields are kept now, and each column is announced.
