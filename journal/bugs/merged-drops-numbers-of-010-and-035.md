# Merged MARC dropped 010 `$b` and 035 `$9`

**Found by** an independent test of merged MARC.

**How it showed.** None of four such numbers was in the merged record, not even the base's. By reading, an 019 that is no OCLC number went too, and so did other members' items under tags such as `Z30`.

**Cause.** The three fields were built anew from `$a` and `$z` alone. Tags with letters counted as description.

**Fix.** Each other subfield is kept once. Data fields with letters in their tags count as local fields. The same change makes the status in the leader valid, and ignores an 005 that is no time.

**Test.** `MergedMarcTest`.

**Cost.** A subfield that qualified an 035 `$a` now stands in a field of its own.
