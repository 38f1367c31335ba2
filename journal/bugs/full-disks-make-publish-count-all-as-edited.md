# Any failure made `publish` take the old records for lost

**Found by** an independent test of the core.

**How it showed.** After disks had been full for 80 s, `publish` reported 3,000 edits where there were none. And after a real loss, it failed for good with "stage settle was submitted twice" if the night regrouped some entities.

**Cause.** Both came from the fix for lost records. It was a fallback, which runners take after any failure because fallbacks give the same answers; this one did not. It also named a stage as another stage was named.

**Fix.** The flow has no fallback. After a failed run, `Publisher` has the holders check the files that the comparison reads, and starts a run without them only if one has no good copy and none out of reach. That run's stages have a prefix.

**Test.** `LastingIdsTest`, `CatalogueChangesIT`.

**Cost.** While all holders of such a file are down, `publish` waits until they return, or empty nodes take their names. Nothing else tells a dead machine from a slow restart. A first guess was that `cluster remove` would do, but it refuses a node with last copies; [`--gone`](publish-waits-for-a-machine-that-is-gone.md) came later.
