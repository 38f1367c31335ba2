# A dropped job could be published

**Found by** an independent test of release 0.6.0.

**How it showed.** Within a minute of a read, `publish` accepted a job that `report` no longer knew.

**Cause.** A dropped job stays for its readers, and `publish` found it there.

**Fix.** `Publisher` asks for a listed job, and the log entry checks that again.

**Test.** `CatalogueChangesIT`.

**Cost.** Format 7.
