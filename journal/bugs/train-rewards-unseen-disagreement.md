# `train` rewarded a disagreement that it never saw

**Found by** an independent test of matching and training.

**How it showed.** Trained on one country, another country weighed +6.75.

**Cause.** Both shares of an unseen `else` are pseudo-counts, over very different totals.

**Fix.** An unseen `else` weighs at most 0, and at most as much as any level that was seen.

**Test.** `EngineTrainingTest.aDisagreementThatNoPairShowsEarnsNoReward`.
