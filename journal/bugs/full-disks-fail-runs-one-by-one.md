# On full disks, runs fail one a minute

**Found by** an independent test of the core.

**How it showed.** Four jobs that had stored nothing failed after 64, 125, 185 and 251 s, and kept their snapshots meanwhile.

**Cause.** The end of any run [starts the others' 60 s again](../full-disks.md#when-a-job-can-never-fit), as it might free room.

**Fix.** None; it is a known issue, and costs only time.

**Test.** `DiskStallTest.eachRunFailsAfterItsOwnMinute`, expected to fail.

**What failed.** The leader does not know what scratch space a run's attempts take. So if runs without stored files did not count, two runs that block each other would both fail.
We tried letting only the first such run count. The four jobs then failed after 64, 127, 127 and 127 s. But of three runs that block each other, all could fail where the last passes today, so we took it out.
