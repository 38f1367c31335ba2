# Refusals could fill a small cluster's metadata for good

**Found by** a reading of the limit on the metadata.

**How it showed.** In a test, 50,000 refused batches and as many refused jobs, with the longest names and reasons, took the state past the least limit of 32 MiB. Every load and job was then refused, and no drop could make room.

**Cause.** Each refusal kept its reason, of up to 300 characters.

**Fix.** Only the latest 5,000 of each kind keep it. The keys stay, so a repeat is refused as before, and older logs start and refuse the same jobs.

**Test.** `StateSizeTest.refusalsDoNotFillTheSmallestState`, which failed before.

**Cost.** The repeat of an older refusal no longer hears its reason.

**Receipts.** A deletion's receipt names five unknown ids of up to 100 characters, and no limit refuses a deletion. By arithmetic, 50,000 of them could take 100 MB.
Only the latest 1,000 receipts now keep those ids (`onlyTheLatestReceiptsNameUnknownIds`, which failed before). The counts stay.

**Still open.** The answers to batches, jobs, undos and drops are bounded by their number only. With the longest names, 50,000 each of undos, refused batches and refused jobs pass the least limit
(`answersToTheLongestNamesDoNotFillTheSmallestState`, a known issue). More `--memory` raises it.
Leaving them out of the measure would trade a refusal for voters that run out of heap. Forgetting them by size would make an older log replay differently, and apply a late repeat twice.
