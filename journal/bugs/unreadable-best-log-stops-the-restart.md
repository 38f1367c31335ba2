# One voter's unreadable log kept all five from restarting

**Found by** a tester of [an earlier fix](failed-read-counts-as-a-damaged-log.md), which caused it.

**How it showed.** After a power cut, the first voter read its log, and then its disk failed every read of it. The four others had sound logs, but got no leader, and every `cluster recover` failed with the read error.

**Cause.** The voter kept reporting the summary from its first read. So it stayed the holder of the best log, which alone may start a generation, and failed in each replay.

**Fix.** A failed replay drops the summary. The voter then counts as not answering until it can read the log, like one whose first read failed. The other four restart with `cluster recover --no-old-disks`.

**Test.** `SlowReplayTest.aLogThatFailsItsReplayIsNotOfferedUntilItCanBeRead`.

**Cost.** That restart needs the operator. The old summary could [prove](../restarting-on-proof.md) that the log is not ahead, but a report would need a new state for it. That was not built.
