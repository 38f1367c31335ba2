# An archive of many small MARC files filled a node's heap

**Found by** an independent test of release 0.4.0.

**How it showed.** About 9,000 files of one record each stalled a node of 512 MB, and the retries stalled others.

**Cause.** Each file gave a chunk of about 24 KB, mostly spare room. `ChunkJoiner` counted only their text.

**Fix.** It also counts each column's spare room and fixed cost, and joins what is pending once that passes 3 MiB. It
does not pass that on yet, which would have made segments of 200 rows. A zip's directory is no longer held on the heap.

**Test.** `ChunkJoinerTest.tinyChunksAreNotHeldUntilTheirRowsFillOne`.
