# A retired id led to another book for good

**Found by** an independent test of the catalogue.

**How it showed.** A wrong ISBN joined two books for a night. After the correction, the smaller book's old id still gave the other book.

**Cause.** The successor was fixed when the id was retired.

**Fix.** A retired id keeps its last members, and leads to the entity that has most of them now. So it also finds records that were absent for a night. If none is published, it follows the entity that the last of them left.

The first version fell back to the first successor. A second test showed that this gave the other book again after a withdrawal, so each removed record now leaves a row too.

One remembered record would be smaller, but that record may be the wrong one or be withdrawn.

**Test.** `LastingIdsTest`, whose plain model has the new rule.

**Cost.** Format 7, and one row for each last member of a retired id. A look-up of such an id reads up to 1,000 records' rows. Ids that 0.6.0 retired have no members stored, and keep their successors. The kept changes could give those members, which was not tried.
