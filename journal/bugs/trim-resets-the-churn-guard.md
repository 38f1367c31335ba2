# A trim made the churn guard forget the day's churn

**Found by** a tester.

**How it showed.** Under `follow`, 900 of 3,000 records were deleted, the catalogue was trimmed to its latest publication, and 900 more were deleted. The order did not halt.

**Cause.** The guard's base was never older than the oldest publication that was kept.

**Fix.** While an order stands, `trim` and `--keep` only hide publications. Readers and reverts get `Catalogue.visible`, rounds get all, and the `Archiver` frees what the guard no longer needs.

**What else was weighed.** The guard's own memory does not outlast a change of leader. A stored sum of the trimmed counts also has the records that came back, so it would halt orders falsely.

**Test.** `ArchiveTest.churnAddsUpAcrossATrim`.

**Cost.** Under `follow`, a trim frees the last day's publications only once they are a day old, or the order is stopped.
