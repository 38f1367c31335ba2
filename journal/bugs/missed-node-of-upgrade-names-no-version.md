# A node of 0.4.0 that an upgrade missed is down without a reason (open)

**Found by** an independent test of the fixes to recovery.

**How it showed.** Both sides logged calls that they could not decode, and neither named a version. No data was harmed.

**Cause.** Versions are compared only by a node that knows no leader.

**Fix.** None was tried.

**Test.** `LeaderClientTest.aHeartbeatOfAnotherReleaseNamesItsVersion`, a known issue. It stands in for the old node with the start of its heartbeat.
