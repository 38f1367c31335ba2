# `train` set `one_per_source` although a source had duplicates

**Found by** a reading of the manual for unsafe defaults.

**How it showed.** If up to 7% of a source's matched records had a duplicate in it, the trained job kept all those duplicates apart. It did so even if the job file said `one_per_source: false`, or if labels showed the duplicates, up to 1%.

**Cause.** Training guessed that a few matches within a source are look-alikes. DBLP's repeated editorials are, and a library's double records are not. Both are equal records in one source.

**Fix.** A stated `false` stays, and labelled duplicates turn an unstated rule off. Without labels or a statement the guess remains, as a known issue.

**Test.** `EngineTrainingTest.theJobFileOrLabelsSayWhetherAFewMatchesWithinASourceAreDuplicates`, and `aFewDuplicatesTurnOnePerSourceOff`, which is expected to fail.

**What failed.** Refusing until the job file says which holds stopped all four sets below, among them the manual's own example, so we took it out again. Leaving the rule off in doubt refuses nothing, but merges look-alikes in clean sources. These are the entities' precision and F1:

| set | the rule on | off |
| --- | --- | --- |
| DBLP-ACM | 0.993, 0.985 | 0.896, 0.937 |
| the example on people | 0.981, 0.990 | 0.840, 0.913 |
| music | 0.959, 0.804 | 0.867, 0.740 |
| 30,000 voters | 0.989, 0.889 | 0.975, 0.882 |

**Cost.** A stated `true` is still turned off above 7%, as an earlier training may have written it.
