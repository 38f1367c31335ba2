# One giant block made `train` take relatives for duplicates

**Found by** a review of [the figures of training](../training.md), in which one set's F1 had fallen from 0.920 to 0.803 without a known cause.

**How it showed.** The set `giant` has households, and 1,500 strangers at one address. On another seed the trained job merged whole households, at an F1 of 0.281.

**Cause.** Builds of five commits pointed to 81ec5bf4. It admits a likely class of pairs if chains of known matches connect a quarter of them.
That share counted all sampled pairs alike, and most of them lie in the giant block, where chance matches connect the strangers. The class of relatives was thus 33% to 97% "connected".

**Fix.** Every share by which `KnownMatches` judges a class weighs pairs as its count of rivals already did, with giant blocks trimmed.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| F1 before | 0.846 | 0.803 | 0.848 | 0.855 | 0.281 | 0.862 | 0.844 | 0.728 | 0.911 | 0.775 | 0.913 | 0.789 |
| F1 after | 0.846 | 0.920 | 0.857 | 0.854 | 0.920 | 0.860 | 0.845 | 0.837 | 0.912 | 0.917 | 0.913 | 0.916 |

F1 kept its three digits on the eight other sets of seed 2, on 18 random job files for them, and on eight job files for DBLP-ACM.
On seeds 1, 3 and 4, most of the remaining false pairs are within the giant block.

**Test.** `KnownMatchesTest`.

**What failed.** Twelve variants of the giant block in `EngineTrainingTest` trained equally well with and without the fix, so the test judges one class directly.
