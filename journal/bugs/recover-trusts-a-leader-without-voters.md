# `cluster recover` did nothing just after the voters were lost

**Found by** an independent test of release 0.4.0, while it set up another fault.

**How it showed.** Seconds after four of five voters were killed, the command exited 0 with "the cluster has a leader". The cluster stayed down.

**Cause.** It believed any node that had heard from a leader lately. A leader answers heartbeats for a while after it has lost its majority.

**Fix.** The cluster has a leader only if one answers a read, which takes a majority. Otherwise the command waits until no node believes in it, and recovers. After 40 s without either, it exits 3.

**Test.** `HistoryIT.oldVotersYieldToARecoveryAndKeepTheirLogs` recovers on the leader, right after the loss.

**Cost.** One log entry, if there is a leader.
