# A restart ran out of heap with metadata within its limit

**Found by** an independent test of the operator's tools.

**How it showed.** Three nodes of 384 MiB had 19 of 32 MiB of metadata, from job files with random comments. One ended when all restarted.

**Cause.** The limit assumed that a compressed state is small. A restart held about eight copies of it, in buffers that grow by doubling.

**Fix.** Snapshots are read as streams, compressed values are built from parts, and a start lets go of two copies earlier. The limit counts a state with at least twice its compressed size.

**Test.** `StateLimitTest`, for the limit only. The copies were checked by hand on small nodes.

**Cost.** Measuring the state compresses it too. Metadata that shrinks by less than half reaches the limit sooner; 37,000 batches shrank to an eighth.

A weight of four alone would have done, but refuses jobs that 0.6.0 took. A checkpoint still takes several copies, and was not tried with such a state.

The same trial later ended a node in two runs of two, in a snapshot and in the start of a generation. Both still held several copies of the compressed state. They now stream it to and from the disk.
