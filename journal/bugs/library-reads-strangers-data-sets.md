# A library reads data sets in which it has no part (open)

**Found by** a reading of the promises.

**How it shows.** `merged` with any library's credential gives any data set's published records, without others' private notes.

**Cause.** Rights go by route alone.

**What failed.** We made a read need a batch of the credential's source in the data set, and took that back.
It refused a new library that searches before its first load, which the manual allows. And it protected nothing, as a library may load an empty file into any data set.
A fix needs credentials that name their data sets.

**Test.** `CatalogueChangesIT.aLibraryReadsOnlyItsOwnDataSets`, a known issue.
