# A node of 0.4.0 that an upgrade missed was down without a reason

**Found by** an independent test of the fixes to recovery.

**How it showed.** Both sides logged calls that they could not decode, and neither named a version. No data was harmed.

**Cause.** Versions were compared only by a node that knew no leader.

**Fix.** The leader calls each silent member. If one answers that it lacks that call, the leader asks for its versions, and warns once with its address and both versions.
The heartbeat has a new name, `leader.beat`, so that no node tries to decode one of 0.4.0.

**Test.** `LeaderClientTest.aLeaderNamesTheVersionOfAMemberThatAnUpgradeMissed`, which failed before. It replaces the known issue's test, which wanted the version from a heartbeat: an old node sends those only to its former leader, and none if it led itself.

**Left.** `cluster status` shows it as down, unless the connection file lists it. Its own log names no version until it restarts.
