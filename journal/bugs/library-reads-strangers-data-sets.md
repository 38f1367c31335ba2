# A library read data sets in which it had no part

**Found by** a reading of the promises.

**How it showed.** `merged` with any library's credential gave any data set's records.

**Cause.** Rights went by route alone.

**Fix.** A read needs a batch of the credential's source in the data set.

**Test.** `CatalogueChangesIT`. Two other tests now load a batch for their library first.

**Cost.** One more question to the leader for each request. A new library must load before it can search.

A library may still load into any data set, and then reads it. Closing that needs rights per data set.
