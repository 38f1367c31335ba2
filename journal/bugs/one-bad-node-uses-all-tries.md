# Faulty nodes could use all four tries of a task

**Found by** a tester of 0.7.0, by reading.

**How it showed.** In simulated time, two faulty workers passed a task back and forth until its run failed, while a sound third stood idle.

**Cause.** Nothing kept a task from a worker on which it had thrown. That worker rested for a moment, and being idle, was then the first to get work.

**Fix.** A task remembers those workers, and waits in the queue of another while there is one. They take it back only from a worker that is stuck.

**Tests.** `RetryPlacementTest.faultyNodesDoNotUseAllTriesOfATask` and `oneFaultyNodeDoesNotTakeBackWhatWaitsForABusyOne`.

**Cost.** Each failure takes the leader one walk through its workers.
