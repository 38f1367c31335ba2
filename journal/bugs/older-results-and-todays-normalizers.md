# An earlier release's result was explained by values that contradict it

**Found by** a reading of [the decision on older results](../results-outlive-normalizers.md).

**How it showed.** After a normalizer was corrected, `explain` could show two equal values beside the level `else`, or a shared key for records that were never compared.

**Cause.** Levels come from the result, but values and keys are made again with today's normalizers.

**Fix.** Where today's values give another level than the stored one, `explain` shows the values as they were loaded, and says so. Keys that contradict the result are left out.

**Test.** `LookupTest.anOlderResultIsNotExplainedByValuesThatContradictIt`.

`verify` rescores no sample of such a result, and says so: that would need the old normalizers. It contradicts nothing, and checks all else.
Entities and their explanation had [the same fault](older-results-entities.md).
