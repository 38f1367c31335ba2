# An empty compared column spoiled `train`'s other weights

**Found by** an independent test of matching and training.

**How it showed.** One more comparison, which no pair had, left 144 of 387 true matches.

**Cause.** The first class seemed to agree on the empty field, by its pseudo-counts alone. All other classes then counted as having lost the field.

**Fix.** A class has lost a field only if both it and the best class have a pair with that field.

**Test.** `EngineTrainingTest.anEmptyColumnChangesNoOtherWeight`.
