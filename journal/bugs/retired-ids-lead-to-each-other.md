# After `revert --to`, the look-up of a retired id never ended

**Found by** a tester, with random histories of four records.

**How it showed.** `entity` and `merged --since` kept a node's thread busy for as long as the client waited.

**Cause.** The search for a successor relied on departures being later than retirements. A revert lays the latest retirements over an earlier edition's departures, so two ids could lead to each other.

**Fix.** `PublishedEntities.entity` stops at an id that it has passed. Only ids without a live member lead on, so there is then no successor. Mending the rows in the revert would not have helped a catalogue that has such rows already.

**Test.** `LastingIdsTest.idsThatLeadToEachOtherAfterARevertHaveNoSuccessor`.

**Cost.** None.
