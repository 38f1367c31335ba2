# A publication of 0.6.0 keeps that release's successors

**Found by** an independent test of upgrades.

**How it showed.** In 3 of 47 histories, a retired id led to the other half of a split, or to nothing, between a revert to a publication of 0.6.0 and the next `publish`. A cluster that had never run 0.6.0 led it to its records.

**Cause.** Such a publication stores one successor for a retired id, and not the id's last members. Only `publish` rebuilds them, in a distributed pass over all kept changes. The same holds from the upgrade to the first `publish`.

**Fix.** None; it is a known issue. The changes are sorted by record, so a look-up by entity would have to read the whole history. Refusing every retired id of such a publication would break the many look-ups that are right.

**Test.** `LastingIdsTest.anIdThatFormat6RetiredFollowsItsRecordAtOnce`, expected to fail.
