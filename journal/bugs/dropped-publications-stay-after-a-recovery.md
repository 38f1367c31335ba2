# After a forced recovery, `drop publications` freed none of their older files

**Found by** a tester of [the files of a lost history](compaction-deletes-what-a-lost-history-lists.md), by reading.

**How it showed.** In the test: an edition from before the recovery stayed on the disks until `cluster recover --discard`.

**Cause.** Only the drops of jobs and data sets gave up a lost history's files.

**Fix.** The swap that removes the last publication does so too (`SwapOnce`).

**Test.** `LostHistoriesTest.aUsersDropOfPublicationsFreesThemToo`.

**Cost.** None.
