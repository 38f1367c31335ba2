# A load for a restored copy fell back to its original

**Found by** an independent test of the changes to learned nodes.

**How it showed.** The listed address had been pointed at the copy, which had no majority yet. `load` exited 0, and the batch was in the original.

**Cause.** [The fix for stale nodes](stale-listed-node-takes-the-move-back.md) ignored every move in a 503, so the original's learned nodes stayed valid.

**Fix.** A listed node's later move counts in any answer. A node that has missed one can only name an earlier one.

**Test.** `OtherClusterTest.aListedNodeWithoutALeaderStillTellsOfALaterMove`.
