# Merged MARC had one number in two 035s

**Found by** an independent test of merged records.

**How it showed.** One member has `$a(X)5$z(X)6$9one`, and another `$a(X)5$9two`. Both fields were written.

**Cause.** Nothing tells whether `$9one` belongs to 5, to 6 or to both, so that field is kept whole.

**Fix.** A field that would repeat a number goes into an 886 as it is, and its other numbers get plain 035s. Joining the fields would give `$9two` to 6, and splitting the first would guess. Leaving out the second would lose its qualifier.

**Test.** `MergedMarcTest.aFieldThatWouldRepeatANumberIsKeptInAn886`.

**Cost.** Such qualifiers are no longer in an 035. A number still comes again if its own qualifiers do not fit one field.
