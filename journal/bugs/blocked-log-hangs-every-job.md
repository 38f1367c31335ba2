# A log that nobody read hung every job

**Found by** a tester.

**How it showed.** The reader of the leader's standard error paused. A job stayed queued for 120 s, and the status named no problem.

**Cause.** Each thread wrote its own log lines, without a limit.

**Fix.** A node's standard error is a queue of 1 MiB with a thread of its own (`NodeLog`, `LossyOutput`). Beyond that, messages are dropped, and a line says how many. An error or an exit waits up to 2 s for its line, but not while the log is known to be behind.

**Test.** `LossyOutputTest`.

**Cost.** A killed node can lose the lines of its last moment.
