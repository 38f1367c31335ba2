# Failed reads made sound files count as lost

**Found by** a tester of release 0.7.0.

**How it showed.** Idle clients used up the nodes' descriptors. Reads answered "every copy is lost or damaged", jobs failed for good, and nodes struck their copies. Seconds of read errors on all disks did the same.

**Cause.** `ReplicaDisk` took any error for a bad copy. The guard against that asked `DiskMonitor`, which took a probe without a descriptor for a success.

**Fix.** A copy is intact, missing, damaged or [unknown](../unknown-is-no-damage.md). Unknown gives "not now", and never the proven loss on which `publish` and dumps go on without a file.

**The same mistake elsewhere.**

- A probe without a descriptor ended a known fault of the disk.
- A task that could not open a file was charged with a fault, or with a full disk.
- The audit deleted an unlisted copy that it could not read, if the others were good.
- Outside a cluster, a failed read of a temporary file counted as damage.

The exchange makes a partition again after any error, and the caches keep no failure, so they needed no change. A search index that is out of reach is still built again, which changes no answer.

**Test.** `ReadErrorsTest`, `DiskMonitorTest.aProbeThatGetsNoDescriptorShowsNothing`, `TaskFaultsTest.aLackOfDescriptorsDoesNotCountAgainstATask` and `LocalFilesTest`.

**Cost.** A job whose file stays unreadable fails after one to five minutes, not at once. A repaired copy is read back once.
