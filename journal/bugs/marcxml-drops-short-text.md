# MARCXML dropped short text beside subfields

**Found by** an independent test of MARC files.

**How it showed.** `C++`, `v. 7` and `下` after a subfield were gone from the original, without a message.

**Cause.** Only two adjacent letters or digits counted as text. Text between fields, long codes, and unknown members in MARC-in-JSON went in silence too.

**Fix.** Any letter or digit is text. Whatever else is left out, apart from escaped white space, makes the original lossy.

**Test.** `WholeOriginalsTest.shortTextBesideSubfieldsIsText` and `whatHasNoPlaceCountsAsLost`.

**Cost.** Such text in a used field now rejects its record, as longer text did.
