# A full job hid the internal errors of a later job from the tests

**Found by** a review of release 0.6.0.

**How it showed.** By reading. A later job that fails starts again in full and commits the right answer, so no comparison with a full job can show its bug.
The cluster fell back after any exception, and the library only after two kinds of `Failure`, without a log line. Entities and publications dropped the reason.

**Cause.** Each runner had its own rule, and a task's kind of failure was lost on its way to the flow.

**Fix.** Both runners ask `Fallback`, which logs one of three reasons: `LOST_FILE`, `LIMIT` or `INTERNAL_ERROR`. A run's schedule keeps the kind of its failure.
`HiddenErrors` fails any test that logs the last reason, in its own process, in a command or in a node of a `TestCluster`. The fault harness searches its nodes' logs.
The library now also falls back after an unexpected exception or a limit, but not when the caller's progress listener throws.

**Tests.** `LocalRunnerTest`, of which two cases failed under the old rule, and `ExecutionServiceTest.aFallbackTellsATasksBugFromItsLostFileAndItsLackOfMemory`.

**Cost.** In the library, a later job that fails on bad input is tried once more in full before it fails, as on a cluster.

**Passed over.** A switch that forbids the fallback in tests would test another program than the one that ships.
