# A revert to a publication of 0.7.0 lost a set's deletions

**Found by** a tester of the upgrade, with harvesters of OAI-PMH.

**How it showed.** After the revert, a harvester of one source's set kept the entity that the revert had taken away, for good.

**Cause.** A set's deletions are rows among the `ChangeTimes`. A publication threw that table away whenever the edition before it was of an earlier format, which a revert makes true again. And a plain revert shares the times of the publication that it takes back, which 0.7.0 had not stored.

**Fix.** `Catalogue.Kept.isOfEarlierFormat` asks who made the publication, and no longer who made its edition. A plain revert of a publication of 0.7.0 is prepared as `revert --to` is.

**Test.** `ChangeTimesTest.aSetsDeletionOutlastsARevertToAnEarlierFormat`. `StoredAnswersIT` has the plain revert of a publication of 0.7.0.

**Cost.** That one revert is a run, and reads the changes that it takes back.

**Left.** A plain revert from a publication of 0.7.0 or earlier to one before 0.7.0 still notes no deletions for sets.
