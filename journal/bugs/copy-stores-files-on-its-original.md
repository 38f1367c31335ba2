# A restored copy stored files on a node of its original

**Found by** an independent test of the operator's tools.

**How it showed.** A copy that lacked one worker and had two full disks confirmed a load. One of its two copies was on that worker, which ran in the original.

**Cause.** A member that seems down is tried last, at its logged address. The store checked only the node's id, which both clusters know.

**Fix.** A call that stores, fetches or vouches for a copy also names the caller's latest move, and the node refuses another.

**Test.** `FileStoreTest.aNodeNeitherStoresNorVouchesForARestoredCopyOfItsCluster`.
