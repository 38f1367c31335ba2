# Training makes the MARC preset merge look-alikes

**Found by** [a refit of the preset](../refitting-the-marc-preset.md).

**How it shows.** The preset gets all 689 invented cases right. Trained on the HathiTrust records, it scores their labels better, and merges look-alikes:

| job file | true pairs | false pairs | invented cases with a false merge |
| --- | --- | --- | --- |
| the preset | 4,746 | 9 | 0 |
| trained without labels | 4,863 | 24 | 181 |
| trained with labels | 4,870 | 15 | 162 |
| the same, with every negative weight fixed | 4,821 | 13 | 92 |
| the same, with every weight fixed | 4,845 | 17 | 162 |

**Cause.** Those records hold few look-alikes, so the best fit to them forgives a replaced word. The preset's weights state a policy, which the data does not teach.

**What failed.** I expected `fixed` marks in the preset to keep its guards. The last two rows show that they do not: the prior and the positive weights rise until the guards are outweighed.
Fixing those too leaves nothing to train. Refusing to train the preset would stop users whose labels do hold look-alikes.

**Fix.** Such a training [is refused](../what-training-refuses.md).

**Test.** `EngineTrainingTest.aTrainedPresetThatWouldMergeLookAlikesIsRefused`.
