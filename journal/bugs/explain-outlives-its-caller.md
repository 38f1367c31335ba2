# `explain` of two long texts gave no answer, and ran on after its caller had left

**Found by** an independent test of large input, once.

**Cause.** It used the reference scorer, whose time grows with the square of the length. Nothing ended a request.

**Fix.** From 4 KiB on, `explain` uses the job's own scorer. [A read ends with its caller](record-lookup-kills-nodes.md), and the reference scorer heeds that.

**Test.** `LookupTest.longTextsAreScoredAsByTheReferenceWhichAnInterruptEnds` and `RunningRequestTest.aReadEndsWhenItsCallerHasGone`.

**What remains.** `verify` must use the reference scorer, so it is very slow on such texts.
