# A dropped data set lost its overrides, and so its ids

**Found by** an independent test of the catalogue.

**How it showed.** After `drop dataset` and a load of the same file, 2 of 5 records had other lasting ids.

**Cause.** The drop ended the overrides, while the publications that rested on them stayed.

**Fix.** Overrides end when both the data set and its publications are gone. The log entry decides that (`DropDatasetOnce`, `SwapOnce`).

**Test.** `CatalogueChangesIT`.

**Cost.** Format 7. Both entries have a new field, and older entries replay as before.
