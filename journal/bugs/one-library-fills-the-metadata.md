# One library's field names stopped all loads and jobs

**Found by** an independent test of libraries' rights.

**How it showed.** Three batches of 12 MiB in all, with barcodes as keys, took 82 MiB of metadata under a limit of 59.

**Cause.** All callers shared one limit, which was checked only after a command had passed.

**Fix.** `LibraryShare` bounds what a source with a credential has in all data sets. The log entry checks it before the batch is added, so simultaneous loads cannot pass it together.

**Test.** `LibraryShareTest`.

**Cost.** Each load of such a source walks the list of batches. Disk space still has no quota, and neither have the lists of files, which grow with it.
