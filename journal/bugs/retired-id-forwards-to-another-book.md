# A retired id led to another book for good

**Found by** an independent test of the catalogue.

**How it showed.** A wrong ISBN joined two books for a night. After the correction, the smaller book's old id still gave the other book.

**Cause.** The successor was fixed when the id was retired.

**Fix.** A retired id keeps its last members, and leads to the entity that has most of them now. Only if none is published does it follow its first successor. So it also finds records that were absent for a night.

One remembered record would be smaller, but that record may be the wrong one or be withdrawn.

**Test.** `LastingIdsTest`, whose plain model has the new rule.

**Cost.** Format 7, and one row for each last member of a retired id. A look-up of such an id reads up to 1,000 records' rows. Ids that 0.6.0 retired have no members stored, and keep their successors.
