# After a long wait for a majority, each new leader could give way before its first commit

**Found by** a tester of [the watch for a stuck log](stuck-log-stops-the-cluster.md).

**How it showed.** In the test: a sound follower whose entry was not committed counted as stalled. On three nodes whose logs hung for 30 s and then synced in 1.2 s, the next leader gave way at once, and the one after it stayed.

**Cause.** The watch counted every entry that was not applied, also one that only waited for the other voters. After 20 s all voters counted as stalled, and only a commit ended that.

**Fix.** Syncing and applying are watched apart, and applying only for committed entries (`LogStall`).

**Test.** `LogStallTest.aServerWhoseEntriesOnlyWaitForAMajorityDoesNotStall`.

**Cost.** None.
