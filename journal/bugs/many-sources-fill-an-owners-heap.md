# A component of 400,000 records from 1,000 sources froze the smallest node

**Found by** a check of whether the night's largest block [fits the smallest node](component-must-fit-half-a-heap.md).

**How it showed.** Under `one_per_source`, a node of `384m` accepted the component, and then only collected garbage and answered nothing, in three of three runs.

**Cause.** The first 64 sources are bits. Each member of another source had a set of its own, of 72 bytes, which the owner's estimate did not count.

**Fix.** `EntitySources` keeps one table for all entities, so the estimate holds. Counting the sets instead would have refused this component.

**Test.** `OwnerMemoryTest.membersOfThousandsOfSourcesTakeNoMoreThanIsReservedForThem`. On the real node the case took 17 s, twice. Sixteen full and later jobs with 150 or 600 sources equalled [the oracle](../two-unexplained-differences.md).

**What remains.** There is little room to spare: that node holds about 60 of its 114 MiB without the task. A chain of 600,000, which is just under the limit, froze such a node in one of six runs, and its heap was not examined. Each member with conflicts then had a set that nobody counted, which is [mended](component-must-fit-half-a-heap.md); whether that caused the freeze is not known.
