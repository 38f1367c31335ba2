# The changes had other columns than the full export

**Found by** an independent test of the catalogue.

**How it showed.** `issn` was a list in the full Parquet file and a string in the changes. A field `successor` was renamed only in the changes.

**Cause.** Lists were found among the written rows, and two names were reserved only with `--since`.

**Fix.** Lists are found in the publication's whole snapshot, and all four names are always reserved.

**Test.** `EngineCatalogueTest`.

**Cost.** Each Parquet export of merged records reads all of the snapshot's fields, even for a few changes. A field still becomes a list with the first publication that has several values in it.
