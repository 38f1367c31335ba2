# Other members on its holders' addresses failed a waiting job

**Found by** an independent test of the operator's tools.

**How it showed.** The job ended with "every copy is lost or damaged", though the holders were only down.

**Cause.** A read did not name the node that it meant, so a stranger's empty answer counted as a missing copy.

**Fix.** A read names the node, like the store's other calls, and any other refuses it.

**Test.** `FileStoreTest.aNodeOnAHoldersAddressDoesNotReportItsCopyMissing`.
