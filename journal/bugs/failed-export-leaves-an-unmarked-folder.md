# A failed export left a partial folder without its mark

**Found by** an independent test of the operator's tools.

**How it showed.** A gateway answered 504, the export cleaned up, and the store then finished one of four parts.

**Cause.** The clean-up took a failed write for one that would never happen.

**Fix.** `WritesInDoubt` counts the attempts that the store neither confirmed nor refused, also those that the SDK repeated. If there is one, a failed export leaves the mark.

**Test.** `BucketWritesTest`.

**Not taken.** Leaving the mark after every failure would also block a repeat after an outage of the cluster.

**Cost.** After a failure of the store, the repeat needs another folder.
