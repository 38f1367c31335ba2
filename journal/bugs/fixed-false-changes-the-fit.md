# `fixed: false` changed what `train` fitted

**Found by** an independent test of answers, as a lead.

**How it showed.** With that line on its levels, `levenshtein: 1` got 12.75 and `exact` 8.5.

**Cause.** A level bounds the next only if it is a plain test, which was told by the count of its keys.

**Fix.** `fixed` does not count.

**Test.** `JobTextTest.aLevelThatSaysItIsNotFixedKeepsItsRank`.
