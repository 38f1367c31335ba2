# A `metaphone` code could end in a space

**Found by** an independent test of matching and training.

**How it showed.** Nikolaj and Nikolai shared no key.

**Cause.** Commons Codec writes a space for a silent final J.

**Fix.** Codes lose their spaces. The normalizer's revision is 2, so no job builds on an earlier release's codes.

**Test.** `TextNormalizersTest.givesItsValues`.
