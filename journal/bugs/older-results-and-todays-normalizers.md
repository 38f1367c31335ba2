# An earlier release's result was explained by values that contradict it

**Found by** a reading of [the decision on older results](../results-outlive-normalizers.md).

**How it showed.** After a normalizer was corrected, `explain` could show two equal values beside the level `else`, or a shared key for records that were never compared.

**Cause.** Levels come from the result, but values and keys are made again with today's normalizers.

**Fix.** Where today's values give another level than the stored one, `explain` shows the values as they were loaded, and says so. Keys that contradict the result are left out.

**Test.** `LookupTest.anOlderResultIsNotExplainedByValuesThatContradictIt`.

**Still open.** `verify` rescores no sample of such a result, and says so. Worse, entity rules score a component of up to 1,000 again with today's normalizers, if its entities are first computed after the upgrade. `LookupTest.theEntitiesOfAnOlderResultFollowItsStoredScores` shows that.

An exact cure needs the old normalizers, which no later release has. Sending all components the way of the large ones would follow the stored pairs. That was not tried: an owner must then hold all their members, so large results would be refused.
