# A repeat of an older release's load was answered "not saved"

**Found by** an independent test of the operator's tools.

**How it showed.** Release 0.4.0 had saved `y=1/a.csv` under a key. After the upgrade, the same request got 400.

**Cause.** Partitions had been added to the checksum, which older receipts have without them.

**Fix.** They count only in the digest.

**Test.** `FingerprintTest.noFolderChangesTheChecksumThatOlderReceiptsHave`.
