# On full disks, runs failed one a minute

**Found by** an independent test of the core.

**How it showed.** Four jobs that had stored nothing failed after 64, 125, 185 and 251 s, and kept their snapshots meanwhile.

**Cause.** The end of any run [started the others' 60 s again](../full-disks.md#when-a-job-can-never-fit), as it might free room.

**Fix.** Of the runs that end without stored files, only the first does that. The four now fail after 64, 127, 127 and 127 s.

**Test.** `DiskStallTest.runsThatHaveStoredNothingDoNotFailOneByOne`.

**Cost.** Of three runs that block each other only by scratch files, all can fail where the last used to pass.

**Still open.** The manual says 60 s (`eachRunFailsAfterItsOwnMinute`). Letting no such run count would keep that. But the leader does not know what scratch space their attempts take, so of two runs that block each other, both would fail.
