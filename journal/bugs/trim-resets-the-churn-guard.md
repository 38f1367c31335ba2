# A trim makes the churn guard forget the day's churn

**Found by** a tester. It is still open.

**How it showed.** Under `follow`, 900 of 3,000 records were deleted, the catalogue was trimmed to its latest publication, and 900 more were deleted. The order did not halt.

**Cause.** The guard's base is never older than the oldest publication that is kept.

**What was weighed.** Nothing was built. The guard's own memory does not outlast a change of leader. A stored sum of the trimmed counts also has the records that came back, so it would halt orders falsely.
An exact count needs a trim to hide the day's changes and free them later, which changes what a catalogue stores.

**Test.** `ArchiveTest.churnAddsUpAcrossATrim`, as a known issue.
