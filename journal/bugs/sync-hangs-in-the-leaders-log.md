# A sync that hung only in the leader's log stopped all changes

**Found by** a tester, by reading, and then shown on three nodes.

**How it showed.** No load was saved in 100 s.

**Cause.** A leader commits nothing that it has not synced itself. The disk's probe writes another file, and passed.

**Fix.** The probe also waits until the log has synced something, if it has anything to sync (`LogFlush`). After 20 s the node counts as down and gives up the lead. The load was then saved after 23 s.

**Test.** `DiskMonitorTest.aSyncThatHangsOnlyInTheRaftLogIsAFault` and `LogFlushTest`.

**Cost.** A voter's probe that meets an unsynced entry ends 100 ms later.
