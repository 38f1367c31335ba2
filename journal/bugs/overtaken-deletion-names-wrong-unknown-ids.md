# A deletion reported stale unknown ids

**Found by** an independent test of release 0.4.0.

**How it showed.** After a 409, the receipt named an id as unknown that it had just removed. The documents also admitted a stale number of unknown ids.

**Cause.** Only the node that read the list could name ids, and a deletion that was outrun twice kept its last count.

**Fix.** An overtaken deletion stages the start of its list, and the confirming node names the ids anew. If other changes outrun the count, `unknown` and `unknown_ids` are left out like the other counts.

**Test.** `OneMomentTest`.

**Cost.** An overtaken deletion is counted once more, and logs up to 2 MiB of ids. A program must allow for a missing `unknown`.

**Not chosen.** Counting until it is exact would starve a deletion without a source during the nightly loads.
