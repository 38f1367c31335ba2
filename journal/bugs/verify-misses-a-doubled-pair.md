# `verify` can miss a doubled pair

**Found by** an independent test of the core, in one of two runs on [a result with such a pair](truncated-list-doubles-pairs.md).

**Cause.** `verify` compares counts and scores a sample again. That job's own count had the doubled pair too. Only its pair of a record with itself could show, if the sample drew it.

**Still open.** The bug that doubled the pair is fixed, and no other is known. `LayeredReadersTest.aDoubledPairIsAFault` plants one. No fix was tried: `verify` counts pages without visiting their pairs, and the two copies may lie in any two files, so it would have to sort all pairs of a result by their ids.
