# `merged` ran out of memory on members of 15 MB

**Found by** an independent test of clients and limits.

**How it showed.** Twelve serials in entities of two failed the merge on a node of 512 MiB.

**Cause.** Each member was one row, and filled a spilled run alone. The sorter holds one row of every run.

**Fix.** A member travels in rows of 32 KiB, and a task announces a large member's memory before it joins them.

**Test.** `EntityMergerTest` bounds the rows, and `EngineRecordsTest` joins them again.

**Cost.** One more copy of each member that travels.
