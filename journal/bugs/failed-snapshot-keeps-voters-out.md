# Faults on a leader's snapshots kept voters out

**Found by** a tester, who saw a voter return after 76 s, and by the [faults on files](../faults-on-files.md).

**How it showed.** After one failed or flipped write of the leader's snapshot, a restarted voter waited a minute for its vote. After a flip in a digest, every later snapshot logged an error.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| Ratis answers the request for a failed snapshot only at its time-out of 60 s, and later requests join that one. | The state machine notes the failure, and the request ends at once. |
| A new voter needs a snapshot, which this leader may never write. | After two failures it hands the lead over, unless it lacks room (`LogScrubber.takeSnapshot`). |
| The digest was taken from the file, so it vouched for a flipped write. The entries before it were then deleted. | It is taken from memory, and the file must read back with it (`StoredLog.save`). |
| Ratis reads all digests before it deletes a snapshot or a segment, so one bad digest stopped that for good. | Old snapshots go by their names (`SnapshotFolder`). |

**The same mistake elsewhere.** A checkpoint that was flipped as it was written counted as a copy, and replaced a sound one. It is read back first (`ReservedFile`).

**Test.** The three tests on snapshots and digests in `LogScrubberTest`; `CheckpointsTest.oneThatDoesNotReadBackReplacesNoOther`.

**Cost.** One more MD5 of each snapshot, and one more read of each checkpoint. Neither was timed. A read from the page cache does not test the medium.
