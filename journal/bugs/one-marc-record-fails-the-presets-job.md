# One MARC record failed the preset's job for all libraries

**Found by** an independent test of limits and libraries' rights.

**How it showed.** A record of 1,640 bytes with 33 numbered titles loaded, and each job then failed: a join would have given it over 1,000 values.

**Cause.** The limits on joins and keys assume that the job's author can mend the job. Under the preset, any library's record can reach them.

**Fix.** The preset has `oversized: truncate`. A record then keeps its first 1,000 values or 1 MiB of a join, and each rule's first keys. An independent test of that found that a title of 2 MB still filled the heap, so only 100,000 bytes of a loaded field are read.

**Test.** `MarcPresetCasesTest`, with too many values, too many bytes and too many keys. `TruncatedRecordsTest`.

**Cost.** Such a record can miss a match that rests on a later value alone. A warning counts such records, in later jobs too, but does not name them. A saved copy of the preset needs the line.

**What else was considered.** A cap on each list would have to be near 30 to keep every join safe, and real sets have more ISBNs. Joining value by value mends only joins whose inputs come from one list.
