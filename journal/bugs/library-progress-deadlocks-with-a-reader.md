# A progress callback deadlocked with a reader

**Found by** an independent test of the clients.

**How it showed.** A callback and another thread both read an earlier result's entities, and neither returned.

**Cause.** The reader held the result's lock and waited for the runner's, and the callback did the reverse. `publish` did the same with the catalogue's lock.

**Fix.** Both take the runner's turn first. Entities that exist are read without a lock.

**Test.** `EngineCatalogueTest`.
