# A few loads of `xz -9` files exhausted the heap

**Found by** an independent test of the heap.

**How it showed.** Six of twelve small loads got 500 on a `512m` node.

**Cause.** Each decoder allocated a dictionary of 64 MiB outside the budget.

**Fix.** `XzDecoder` announces each array that the library asks for.

**Test.** `AnnouncedMemoryTest.xzAnnouncesItsDictionaryOnceForAllBlocks`.

**Cost.** Such loads take turns on a small node. A dictionary of over half of the heap is refused.
