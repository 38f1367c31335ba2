# Libraries could read a dropped data set that nothing listed

**Found by** an independent test of credentials.

**How it showed.** After `drop dataset`, a new library read every record with `merged` and `find`.

**Cause.** Publications outlive their data set, and neither the rights nor the listing knew of that state.

**Fix.** A source's credential is refused for such a data set. That includes loads, which would open it again. `drop` and `datasets` say what remains.

**Test.** `CatalogueChangesIT`.

**Cost.** One more question to the leader for each request of a library. After such a drop, an operator makes the first load.
