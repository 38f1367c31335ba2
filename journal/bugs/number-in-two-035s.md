# Merged MARC can have one number in two 035s

**Found by** an independent test of merged records.

**How it showed.** One member has `$a(X)5$z(X)6$9one`, and another `$a(X)5$9two`. Both fields are written.

**Cause.** Nothing tells whether `$9one` belongs to 5, to 6 or to both, so that field is kept whole.

**Fix.** None; it is a known issue. Joining the fields would give `$9two` to 6, and splitting the first would guess. Leaving out the second would lose its qualifier.

**Test.** `MergedMarcTest.aNumberWithTwoQualifiersComesOnce`, expected to fail.
