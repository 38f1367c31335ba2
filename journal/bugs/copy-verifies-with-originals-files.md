# An incomplete backup passed `verify` on its original's files

**Found by** an independent test of the operator's tools.

**How it showed.** A copy without the workers' folders called a result sound while the original ran.

**Cause.** A read goes to holders that seem down too, and named no move. [The fix for writes](copy-stores-files-on-its-original.md) had left reads alone, as they looked harmless.

**Fix.** A read names the move too.

**Test.** `FileStoreTest.aNodeNeitherStoresNorVouchesForARestoredCopyOfItsCluster`.
