# Refusals could fill a small cluster's metadata for good

**Found by** a reading of the limit on the metadata.

**How it showed.** In a test, 50,000 refused batches and as many refused jobs, with the longest names and reasons, took the state past the least limit of 32 MiB. Every load and job was then refused, and no drop could make room.

**Cause.** Each refusal kept its reason, of up to 300 characters.

**Fix.** Only the latest 5,000 of each kind keep it. The keys stay, so a repeat is refused as before, and older logs start and refuse the same jobs.

**Test.** `StateSizeTest.refusalsDoNotFillTheSmallestState`, which failed before.

**Cost.** The repeat of an older refusal no longer hears its reason.

**Left.** The answers to batches, jobs, undos and drops are bounded by their number only. With the longest names in all of them too, they need more than the least limit; more `--memory` raises it.
