# `train` turned a level that no pair reached into a veto

**Found by** an independent test of training.

**How it showed.** With `levels: [exact, levenshtein 1], else: -100` and no typing error in the sample, the second level got -45. Later duplicates with one never matched.

**Cause.** An unseen level lies midway between its neighbours, and one of them was the veto.

**Fix.** For that, a veto counts with the weight that the data gives its level.

**Test.** `EngineTrainingTest.anUnseenLevelTakesNothingFromAVeto`.
