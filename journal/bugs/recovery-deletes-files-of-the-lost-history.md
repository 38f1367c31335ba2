# A recovery deleted loads that only the missing voters knew

**Found by** an independent test of recoveries.

**How it showed.** A second `cluster recover` took in nodes without a vote, and asked for no `--discard`. The next load had their copies of three confirmed loads deleted. The nodes of the first recovery lost such files too.

**Cause.** A file is garbage if its owner's id is older than the table's horizon, and a recovery moves the horizon past all ids of the lost history. Whether a late node was ahead was judged by its log, and most nodes have none.

**Fix.** A forced start notes which owners had ended (`LostHistories`). Files of all other owners from before it stay until `cluster recover --discard`. A late node that holds such a file counts as ahead.
Voters that turn up during a recovery's last seconds are now checked too.

**Test.** `ForcedStartTest.filesThatOnlyTheLostHistoryKnowsOutlastChanges`, `RecoveredIdIT.aWorkerWithFilesOfALostLoadIsTakenInOnlyOnTheOperatorsWord`.

**Cost.** A table and a command in format 7. All files of a job that ran through the recovery stay until `--discard`. A late node needs `--discard` also if its files were never confirmed.

Two options were rejected. Demanding `--discard` unless most old voters were seen would have it typed after every real loss. Keeping every older file would make `drop` free nothing.
So the lost history's older batches could still be compacted away, until [a later fix](compaction-deletes-what-a-lost-history-lists.md). While the recovered cluster has no leader, late nodes' files are not compared, but they stay.

A test of the fix found that the first load after a recovery was never freed, because nodes name uploads by a cached position. A forced start now closes those ids (`noLaterUploadOpensUnderAnIdOfTheLostHistory`).
It also found no protection after a recovery by 0.6.0. The upgrade now notes that cut, if nobody has built on the recovery. Uploads that 0.6.0 has closed since are beyond help.
