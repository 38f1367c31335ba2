# A replaced publication returned without its records

**Found by** the author of [the notes of drops](job-dropped-on-full-disks-returns.md), which left it.

**How it showed.** Disks refused the checkpoint. A new publication replaced the first, and the data set was dropped. A forced recovery from an older log brought the first publication back, and its records were gone.

**Cause.** All batches of a dropped data set could go before the checkpoint, also those that only an older log's publication reads.

**Fix.** While a dropped data set has publications, only the batches that came after them go early (`DatasetTable.releaseUnneeded`). The others follow with the checkpoint, or with `drop publications`.

**Test.** `LostHistoriesTest.fullDisksDoNotFreeTheRecordsOfAReplacedPublication`.

**Cost.** On such disks, the drop of a published data set frees less at first.

**Still open.** If the publications are dropped too, the records go early, and no note repeats that drop (`aDropOfPublicationsIsNotedBeforeTheirRecordsGo`).
The recovery would have to write the catalogue's head, which the replicated state cannot read. Holding the records instead would leave a cluster with one published data set no way to make room.
