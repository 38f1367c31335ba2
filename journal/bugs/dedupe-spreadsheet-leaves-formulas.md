# `dedupe --spreadsheet` left formulas in `merged.csv`

**Found by** an independent test of clients.

**How it showed.** With `--merged csv`, the value `=1+1` was written bare.

**Cause.** Only a format that the user had not named became the spreadsheet's form. The list of rejects never did.

**Fix.** Under `--spreadsheet`, CSV means that form for both files.

**Test.** `DedupeSourcesTest`.

**Cost.** None.
