# On full disks, runs failed one a minute

**Found by** an independent test of the core.

**How it showed.** Four jobs that had stored nothing failed after 64, 125, 185 and 251 s, and kept their snapshots meanwhile.

**Cause.** The end of any run [started the others' 60 s again](../full-disks.md#when-a-job-can-never-fit), as it might free room.

**Fix.** Of the runs that end without stored files, only the first does that. So any number of such runs fail within about two minutes.

**Test.** `DiskStallTest.runsThatHaveStoredNothingDoNotFailOneByOne`.

**Cost.** Of three runs that block each other only by scratch files, all can fail where the last used to pass.

**Not chosen.** Letting no such run count, which would end all after one minute. The leader does not know what scratch space their attempts take, so of two runs that block each other, both would fail.
