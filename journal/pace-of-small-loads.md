# The pace of small loads

## Problem

Each small load is a batch on the leader's heap until it is compacted, and until no recent publication has it. [A lasting overload filled that heap](bugs/steady-small-loads-fill-the-leaders-heap.md).

## Decision

The leader is *crowded* while it keeps over a quarter of the batches that would fill the smallest heap: about 21,000 on nodes of `512m`.
It then takes 64 small loads a second, and 4,096 more at once unless it has lately. So an ordinary day of 50 a second is never refused, whatever fills the heap. Dumps and bundles do not pass this way.

A fold of the archive is due before the 17th publication if it would free a 32nd of those batches. With that and the pace, the leader had 21,000 batches after four minutes of overload, where a tester had counted 40,000.

## Options that lost

None of them was built.

- **Refusing all small loads while the leader is crowded.** Only later publications let the batches of earlier ones go, and they need loads. A day's anchors and kept jobs would also stop the ordinary day.
- **Refusing while the order is far behind.** A halted order, or its first job, would slow all loads for hours.
- **Lines bounded by their length.** A length that a slow node serves in time would refuse most of a burst of 4,000 loads.

## A wrong guess

The leader had four `Batch` objects for each entry, which looked like cached snapshots. Most of the surplus were the empty batches that name an edition's sources.
