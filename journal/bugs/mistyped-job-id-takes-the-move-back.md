# A stale node's "there is no job" took the move back

**Found by** an independent test of the changes to learned nodes.

**How it showed.** A listed worker that had missed a move refused a mistyped id by itself. Later commands then passed over the real cluster's learned nodes.

**Cause.** Any status below 500 counted as serving.

**Tried and undone.** Only a success counted. Then an address was pointed back from a copy to its original, which refused one command and died. The next load went to the copy, which is worse than exit 3.

**Test.** `OtherClusterTest.aStaleNodesRefusalTakesNoMoveBack`, a known issue.
