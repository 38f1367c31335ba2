# A misspelled source looked like a quiet night

**Found by** an independent test of the catalogue.

**How it showed.** `changes --source` gave only a header for a name that no source has.

**Cause.** The name was only a filter on ids.

**Fix.** `published` and `changes` refuse a source that no kept publication has had.

**Test.** `EngineCatalogueTest`, `MergedIT`.

**Cost.** The first part of such a read looks through the publications' counts, newest first.
