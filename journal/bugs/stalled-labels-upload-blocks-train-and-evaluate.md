# One stalled upload of labels blocked trainings and evaluations

**Found by** an independent test of the heap.

**How it showed.** Neither was answered by that node until the caller hung up.

**Cause.** The node's only turn was taken before the body was read.

**Fix.** The turn is taken once the body is on disk. Permits go through `RunningRequest`, which cuts off a stalled holder if another request waits.

**Test.** `SharedNodeIT.stalledUploadsOfMatchAndOfLabelsHoldNobodyUp`.
