# A few loads of `xz -9` files exhausted the heap

**Found by** an independent test of the heap.

**How it showed.** Six of twelve small loads got 500 on a `512m` node.

**Cause.** Each decoder allocated a dictionary of 64 MiB outside the budget.

**Fix.** `XzDecoder` announces each array that the library asks for.

**Test.** `AnnouncedMemoryTest.xzAnnouncesItsDictionaryOnceForAllBlocks`.

**Cost.** Such loads take turns on a small node. A dictionary of over half of the heap is refused. The node needs disk for the packed file.

**What failed.** The first fix kept the turn while the caller sent, and exports waited for it with their shares. An independent test showed that one upload at 40 KB/s then stopped every export of the node.
An upload now arrives whole before it takes the turn, and an export that waits for the turn gives its share to others. `OversizeAccountTest` has both cases.
