# A replaced publication returned without its records

**Found by** the author of [the notes of drops](job-dropped-on-full-disks-returns.md), which left it.

**How it showed.** In the test: a new publication replaced the first, the data set was dropped, and the first one's records could go before a checkpoint. An older log still lists that publication.
Two tries on real nodes did not show it, as the first records stayed on the disks.

**Cause.** All batches of a dropped data set could go before the checkpoint, also those that only an older log's publication reads.

**Fix.** While a dropped data set has publications, only the batches that came after them go early (`DatasetTable.releaseUnneeded`). The others follow with the checkpoint, or with `drop publications`.

**Test.** `LostHistoriesTest.fullDisksDoNotFreeTheRecordsOfAReplacedPublication`.

**Cost.** On such disks, the drop of a published data set frees less at first.

**Still open.** If the publications are dropped too, the records go early, and no note repeats that drop (`aDropOfPublicationsIsNotedBeforeTheirRecordsGo`).
The recovery would have to write the catalogue's head, which the replicated state cannot read. Holding the records instead would leave a cluster with one published data set no way to make room.
