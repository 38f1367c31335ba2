# The usual rejects blocked a source after a compaction, or beyond 10,000

**Found by** a reading of the manual.

**How it showed.** A dump with last night's rejects and one withdrawal was refused as damaged.

**Cause.** A merge dropped the dump's hashes, and a dump with over 10,000 was never excused.

**Fix.** Compaction leaves a dump with flaws apart, and merges the batches after it. `FlawList` keeps the 10,000 lowest hashes, and the sum of all others.

**Test.** `HoledDumpsTest.norAfterACompaction` and `norDoMoreRejectsThanTheClusterKeepsHashesOf`.

**Cost.** The replaced rows of such a dump stay on disk until the next dump. A reject that changes is new damage, since a hole that starts inside it is such a change.
