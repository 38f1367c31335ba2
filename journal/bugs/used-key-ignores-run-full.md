# A used key ignored `run --full`

**Found by** an independent test of release 0.6.0.

**How it showed.** `run --full` under the key of a job that built on another printed that job's id.

**Cause.** The key was bound to the job file's CRC32C alone.

**Fix.** The receipt has a strong hash of the file and the flag.

**Test.** `CatalogueChangesIT`.

**Cost.** Format 7. Keys of older releases are compared as before.
