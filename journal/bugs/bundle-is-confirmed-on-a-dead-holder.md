# A bundle was confirmed with a copy on a dead node

A tester stalled the reading of a data set's stored files, sent a bundle, and killed a holder of its new files meanwhile. The receipts came seconds after that node counted as down.
With `--tolerate 1`, the loss of one machine right afterwards lost confirmed records.

**Cause.** `BatchConfirmer` made sure of a bundle's copies, and then counted each source's changes, which reads its stored batches. A single load did these in the other order.

**Fix.** A bundle is counted first too.

**Test.** `BundleTest.theCopiesAreConfirmedAfterTheCountsAsAHolderMayDieDuringThem`.

**Cost.** None.
