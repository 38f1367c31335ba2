# One subscript left a whole note in mnemonics

**Found by** an independent test of MARC files.

**How it showed.** `CO{esc}b2{esc}s in Qu{acute}ebec` was stored as it is spelled, without a count.

**Cause.** Any escape counted as another script.

**Fix.** Subscripts, superscripts and Greek symbols are converted. A subfield in another script counts as a loss.

**Test.** `WholeOriginalsTest.aSubscriptInMnemonicsIsConverted`.

**Cost.** None.
