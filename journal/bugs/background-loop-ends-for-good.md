# A node went on without its heartbeats or its poller

**Found by** a review of the code.

**How it showed.** A planted `NoClassDefFoundError` ended a background loop, but not the process. By the code, an exception in a worker's report also muted that worker while its heartbeats went on.

**Cause.** `Retry` caught no `Error`, and nothing watched the lasting threads. `LeaderPoller` counted a call before it had made the report.

**Fix.** See [supervising a node](../supervising-a-node.md). The poller counts only calls that have begun, and tries a failed report again.

**Test.** `RetryTest`, `NodeWatchdogTest` and `LeaderPollerTest`.

**Cost.** A thread that wakes every 5 s, and an entry in a set for each entry of the log.
