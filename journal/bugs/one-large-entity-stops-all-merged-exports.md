# One large entity stopped the whole export

**Found by** an independent test of limits and libraries' rights.

**How it showed.** 800 records with 90 KB of holdings each became one entity. `merged` exited 2 and wrote nothing.

**Cause.** A merged record was built in memory, within 64 MiB and half a heap.

**Fix.** Beyond 8 MiB, what further members add goes through a sorter on disk, which also keeps each number once. Both writers take those fields as a stream.

**Test.** `EngineRecordsTest`.

**Cost.** In such a record, the further numbers follow the holdings. Among them, a field with a link is kept even if its number is known. A table's row still holds its members' ids in memory.

**What else was considered.** Leaving the entity out would have dropped other libraries' holdings with it.
