# A leader whose log or snapshot hung kept the lead

**Found by** a tester's reading.

**How it showed.** It was not run before the fix. Ratis commits nothing that the leader has not synced, and applies nothing while it writes a snapshot. Its heartbeats go on.

**Cause.** Only the disk's probe made a leader give way, and that writes another file.

**Fix.** A leader also gives way if entries wait and none is synced and applied for 20 s (`LogStall`).

[The disk's probe](sync-hangs-in-the-leaders-log.md) now waits for the log's syncs too. Only this watch sees a snapshot that hangs, and it costs the node no more than the lead.

**Test.** `LogStallTest`, and the stuck writes of `bin/fault-test --files=log,snapshot`.

**Cost.** A leader that takes 20 s over one entry causes an election.
