# The preset merged "Vol. 1.1" with "Vol. 11", and "3.1" with "31" in a title

**Found by** an independent test of the clients and the preset.

**How it showed.** They got the score of identical records.

**Cause.** Titles that are equal without their spaces lifted the vetoes of numbers and parts, so that "1,000" would match "1000".

**Fix.** They now do so only if their numbers are equal too, once `thousands` has joined groups of three digits.

**Test.** Cases at the end of `marc-cases.txt`, run by `MarcPresetCasesTest`.

**Not chosen.** Joining groups before `fold` would make punctuation count: "Apollo 11: 100 years" would lose its copy without the colon.
