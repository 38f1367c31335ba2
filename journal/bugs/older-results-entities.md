# Entities of an earlier release's result contradicted its stored pairs

**Found by** a reading of [the decision on older results](../results-outlive-normalizers.md).

**How it showed.** With entity rules, entities that were first computed after an upgrade parted records that the result stores as a match,
or joined records that it stores below `apart_below`. `explain` could name a pair in `kept_apart` with another score than its stored one.

**Cause.** Owners scored the records of a component again, and told pairs by their keys, both with today's normalizers.
Large components read the stored matches, but tested their classes of conflicts by scoring. So did `explain`.

**Fix.** One rule holds for a result that is not reproducible: a stored pair has its stored score, and only other pairs are scored today. Today's keys are not used at all.

- The owner of a small component is sent its stored pairs, by the stages that large ones had already.
- The owner of a broken large component gets all its stored pairs. Members are of one class only if they also have the same stored pairs, and it keeps two bits for each pair of classes.
- The search for `kept_apart` looks the stored pairs up first.

**Tests.** `EntityRulesTest.anOlderResultsStoredPairsOverruleTodaysValues` changes keys and values under a stored result, and compares with the definition.
`LookupTest.theLowScoreThatExplainsAnOlderResultIsItsStoredOne`. `LookupTest.theEntitiesOfAnOlderResultFollowItsStoredScores` was the known issue's test.
Its job used only `prefix`, which no release has changed, so it now uses another normalizer.

**Cost.** None for a result of this release. An older one is read twice more, and all pairs of its large components are scored once more.
Classes take half a byte for each stored pair among them, so about 30,000 records of one block that all have different conflicts are refused on `512m` nodes.

Keeping every release's normalizers would be exact for unstored pairs too, but keeps their faults for good. Sending small components the way of the large ones would put a slice for each of millions into the log.
