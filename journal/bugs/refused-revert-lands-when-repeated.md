# A catalogue's key kept neither a refusal nor the whole answer

**Found by** an independent test of release 0.6.0.

**How it showed.** A refused `revert`, repeated under its key a night later, took back that night. A repeated `publish` lacked its counts by source after a trim, and accepted another `max_churn`.

**Cause.** Only successes were logged, and the counts were read from a file that a trim frees.

**Fix.** `CatalogueLog` logs the first answer of every change of a catalogue, whole, and also if it is a refusal. Receipts of 0.6.0 name no `max_churn`; the first version refused their true repeats, as a second test found.

**Test.** `CatalogueChangesIT`.

**Cost.** Format 7. A receipt holds the compressed counts of each changed source, so fewer receipts fit.
