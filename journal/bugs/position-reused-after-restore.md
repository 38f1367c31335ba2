# After a restore, a held request undid a newer load

**Found by** an independent test of the operator's tools.

**How it showed.** A proxy held a load with position 3 while the cluster was restored to position 1. Three loads later it was accepted, and replaced the newer records of its source.

**Cause.** The restored cluster gave out the same positions again.

**Fix.** Positions skip to the time of each start of all voters, as job ids do, since a restore cannot be told from a restart. Batches keep their small numbers. Like the ids, this needs a clock that has not gone back past the lost start.

**Test.** `ForcedStartTest.aPositionOfALostHistoryIsOlderThanEveryChangeAfterTheRestore`.

**Cost.** A position needs 64 bits.
