# Nodes of 0.5.0 and 0.4.0 wait for each other and name no version

**Found by** an independent test of upgrades and moves.

**How it shows.** An empty node with the seeds of a 0.4.0 cluster keeps running, and says only that it has not found the leader. The two never mix. A node of 0.3.0 exits 2 and names both versions.

**Cause.** `LeaderHint` has gained fields, and 0.4.0 refuses unknown ones before it compares versions.

**Fix.** The hints have new call names. `ReleaseCheck` serves the old name in the old shape, so an older node hears the version. A node without a leader makes that call when its own fails.

**Cost.** One more call after each failed search.

**Test.** `LeaderClientTest.nodesOfTwoReleasesLearnEachOthersVersions` plays both directions.
