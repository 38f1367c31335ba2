# An older job undid published overrides

**Found by** an independent test of the catalogue.

**How it showed.** `publish` of a job from before two decisions exited 0, and broke both.

**Cause.** The guard compared only loads, deletions and undos.

**Fix.** A job that started before the published one is refused, unless it had the same records, job file, revisions and overrides. Such a twin gives the same entities, and keeps the newer job's place in the order. At first it did not, and a second test published a job from between the two.

**Test.** `CatalogueChangesIT`.

**Cost.** To go back to an older job file, revert or run it again.
