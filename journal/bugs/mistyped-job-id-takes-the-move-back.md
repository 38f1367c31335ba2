# A stale node's "there is no job" took the move back

**Found by** an independent test of the changes to learned nodes.

**How it showed.** A listed worker that had missed a move refused a mistyped id by itself. Later commands then passed over the real cluster's learned nodes.

**Cause.** Any status below 500 counted as serving.

**Fix.** Only a success does.

**Test.** `OtherClusterTest.aListedNodesRefusalCountsOnlyForALaterMove`.
