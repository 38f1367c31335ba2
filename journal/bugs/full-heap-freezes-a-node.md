# A task that fills the heap can freeze its node (open)

**Found by** a developer who tried very large components.

**How it showed.** A node of `384m` ran full collections of 0.12 s in a row, each from 99 MiB to 99 MiB, and answered nobody. [Many sources in one component](many-sources-fill-an-owners-heap.md) did that each time until they were mended. A chain of 600,000 records did so once in six runs.

**Cause.** Each collection frees a few bytes, so the JVM neither clears the `HeapReserve` nor throws. Such a node holds about 60 of its 114 MiB without any task.

**Fix.** None yet.

**Test.** `OutOfMemoryHandlerTest.aNodeOutlivesATaskThatLeavesItsThreadsNoHeap` is the known issue for a task that outgrows its reservation between two checks. It shows the exit, not the freeze.

**What failed.** A thread freed the reserve after ten full collections that took over 95% of the time. With the many sources' fix left out, the node still froze in both runs; in one, the task had filled the reserve's room as well. A task notices only at its next check. Ending the node instead would also end ones that are merely slow.
