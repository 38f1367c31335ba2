# After an upgrade, a retired id followed a merge that was reverted

**Found by** an independent test of the fixes to lasting ids.

**How it showed.** The first night after an upgrade from 0.6.0 brought a removed record back in a wrong entity, and was reverted. After the next `publish`, the record's old id led to that other book.

**Cause.** `LastMembers` rebuilds the departures from the history, and took a revert's removal for one.

**Fix.** A revert and the publication that it takes back give no departures. An id that a revert retired is [marked](reverted-id-forwards-to-another-book.md), so that it follows no earlier one.

**Test.** `LastingIdsTest.aRevertedNightBeforeAnUpgradeLeadsNoIdToAnotherBook`.
