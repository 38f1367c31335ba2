# A task that waited for more memory held its share outside the budget

**Found by** a heap dump, while [bounding the waiting tasks](../tasks-that-wait-for-memory.md).

**How it showed.** The budget granted other work the bytes that waiting tasks had filled, up to a share for each of a node's places.

**Cause.** A task gave its reservation back before it asked for more, since two that kept theirs would wait for each other.

**Fix.** It now *parks* the reservation, which keeps its bytes but no longer counts against the tasks' limit. Three rules keep that free of deadlock:

- A parked task gets at most what the other parked tasks leave.
- It goes before every other request, as those may be waiting for its bytes.
- It waits for Parquet readers only if the parked tasks leave room for the readers' chunks.

**Tests.** `TaskMemoryTest.aWaitingTaskStillCounts` was a known issue. `MemoryBudgetTest` has a case for the second and the third rule, and its random mix of all kinds of work now parks too.

**Cost.** Loads and exports can wait a little longer on a small node. A task's size is still an estimate, so the task that runs alone may fill more than it was granted.
