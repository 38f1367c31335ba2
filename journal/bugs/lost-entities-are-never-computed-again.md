# Lost entities were never computed again

**Found by** a review of the known issues.

**How it showed.** With every copy of a file of stored entities damaged, `entities` and `publish` failed for that job for good.

**Cause.** The committed run kept its key, so no new run could start.

**Fix.** A read that finds a file lost starts a run in its place, and answers 503. The new set may have another number of parts, so a reader of one part says how many it was told of (`parts`).

Dropping the lost run would have been shorter, but a reader could then join parts of two sets without an error.

**Test.** `CatalogueChangesIT`.

**Cost.** One more question to the leader for each read of entities. A program that sends `part` without `parts` is refused for a replaced set.
