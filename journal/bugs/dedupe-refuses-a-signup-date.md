# `dedupe` refused a customer table with a sign-up date

**Found by** a tester, who compared `dedupe` before and after [the refusal of households](households-pass-for-matches.md).

**How it showed.** The example's people with one more column, `signup_date`, `created_at` or `store`, gave exit 2.

**Cause.** `suggest` compares such a column, and true duplicates disagree in it. The levels of their pairs are then those of a household.

**Fix.** For a suggested job, only a column whose name is that of a person's own trait refuses. Any other gives the warning, as before.

**Test.** `EngineSuggestTest.duplicatesMayDifferInWhenAndWhereTheyWereEntered`. `theValuesOfOneLargeEntityAreNoPlaceholders` again needs no option.

**Cost.** Households under unknown column names pass with a warning. A list of the harmless names would have no end, and `dedupe` must answer for an ordinary table without being told anything.
