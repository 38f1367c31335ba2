# A task that fills the heap froze its node

**Found by** a developer who tried very large components.

**How it showed.** A node of `384m` ran full collections of 0.12 s in a row, each from 99 MiB to 99 MiB, and answered nobody. [Many sources in one component](many-sources-fill-an-owners-heap.md) did that each time until they were mended. A chain of 600,000 records did so once in six runs.

**Cause.** Each collection frees a few bytes, so the JVM neither clears the `HeapReserve` nor throws. Such a node holds about 60 of its 114 MiB without any task.

**Fix.** `GcThrashing` watches the share of time that goes to full collections. After 20 s above 90% it frees the reserve, which fails the node's tasks and requests. After 60 s the node exits, as for any lack of memory.
A tester had meanwhile seen a leader frozen for over four minutes.

**Test.** `GcThrashingTest`. A program that kept its heap of 48 MiB full under this handler exited after 64 s. That a task can end its node [stays open](../one-memory-budget.md#a-task-can-still-end-its-node).

**Cost.** A node that is merely that slow for a minute ends too.

**What failed.** A thread freed the reserve after ten full collections that took over 95% of the time. With the many sources' fix left out, the node still froze in both runs; in one, the task had filled the reserve's room as well. A task notices only at its next check. So freeing it is only the first step.
