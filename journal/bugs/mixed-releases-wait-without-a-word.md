# Nodes of 0.5.0 and 0.4.0 wait for each other and name no version (open)

**Found by** an independent test of upgrades and moves.

**How it shows.** An empty node with the seeds of a 0.4.0 cluster keeps running, and says only that it has not found the leader. The two never mix. A node of 0.3.0 exits 2 and names both versions.

**Cause,** from reading. `LeaderHint` has gained fields, and 0.4.0 refuses unknown ones before it compares versions.

**Not fixed.** A node whose call fails could ask for the other's status, as commands do. That was not tried.

**Test.** `LeaderClientTest.anEarlierReleaseCanReadTheVersionInAHint` is expected to fail. It decodes today's call into 0.4.0's shape, and runs no older node.
