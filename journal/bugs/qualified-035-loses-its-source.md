# A qualified 035 hid another member's number

**Found by** an independent test of the fixes to merged records.

**How it showed.** One member had `035 $aocm00000123$zocm00000456$9ExL`, and another `035 $a(OCoLC)123`. The merged record had no `(OCoLC)123`. Two spellings of one such field were both written.

**Cause.** A [field that is kept whole](merged-parts-system-numbers.md) kept its spelling, while its numbers counted as written.

**Fix.** Its numbers are respelled like all others, before equal fields are joined.

**Test.** `MergedMarcTest.numbersThatStayInTheirFieldNameTheirSourceAndAreSpelledAlike`.

**What stays.** `$aX$zY$9one` and `$aX$9two` both hold X. Writing X once would need a guess at whether `one` qualifies X or Y. Giving each qualifier to each number was rejected, as one long field would then grow with the square of its length.
