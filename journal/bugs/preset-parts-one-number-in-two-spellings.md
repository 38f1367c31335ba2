# The preset parted "21st" from "twenty-first", and a map from its copy that also gives its scale in words

**Found by** an independent test of the clients and the preset.

**How it showed.** Both pairs were vetoed, though all else agreed.

**Cause.** `cardinals` took "twenty" before the ordinal was seen. `squeeze` joined the 1 of "1 in. = 1 mile" to the ratio.

**Fix.** `cardinals` reads a compound ordinal whole, and the scale uses `thousands`.

**Test.** Cases at the end of `marc-cases.txt`, run by `MarcPresetCasesTest`.
