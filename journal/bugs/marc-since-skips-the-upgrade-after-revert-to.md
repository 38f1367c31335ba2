# MARC `merged --since` left records out after a `revert --to`

**Found by** a tester of the upgrade.

**How it showed.** The first publication after the upgrade gives every MARC record once more, as they are merged differently. If that publication was a `revert --to`, it gave only the changed ones.

**Cause.** Only `PublishFlow` knew the rule.

**Fix.** `RevertFlow` asks [the same question](set-harvest-loses-deletions-after-a-revert.md).

**Test.** `ChangeTimesTest.aRevertOfAnEarlierFormatChangesEveryEntityToo`.
