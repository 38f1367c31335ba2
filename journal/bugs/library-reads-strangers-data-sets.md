# A library reads data sets in which it has no part (as designed)

**Found by** a reading of the promises.

**How it shows.** `merged` with any library's credential gives any data set's published records, without others' private notes.

**Cause.** Rights go by route alone.

**What failed.** We made a read need a batch of the credential's source in the data set, and took that back.
It refused a new library that searches before its first load, which the manual allows. And it protected nothing, as a library may load an empty file into any data set.
A fix needs credentials that name their data sets.

**Why it stays.** It breaks no promise. The manual has always said that a library reads what is published, of every source, and that there are no rights per data set.
What is promised holds: it reads [no other's private notes](library-reads-others-donors-and-prices.md), [nothing dropped](library-reads-a-dropped-data-set.md), and nothing unpublished.
Rights per data set would be a new feature, and any default but "all" would lock out the credentials of 0.6.0. The manual now says to publish other data on another cluster.

**Test.** The expected failure is gone, as it asked for the opposite of `CatalogueChangesIT.aDroppedDataSetIsNamedToTheOperatorAndClosedToLibraries`, where a library reads before its first load.
