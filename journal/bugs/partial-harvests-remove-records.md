# An SRU search that lacked pages, or a harvest of changes, removed records

**Found by** an independent test of connectors.

**How it showed.** 18 of 20 SRU pages removed 20 records. Under `--replace`, so did a page with `from=`, a lone `noRecordsMatch`, and a request without files.

**Cause.** Only OAI-PMH's tokens were read as signs of a partial input.

**Fix.** `SruEnvelope` reports its pages as those of a harvest. A diagnostic and a `from` date are flaws, so a fixed early date passes from its second night. A harvest without records is damaged, and a dump without files is refused.

**Test.** `HarvestsTest.anSruSearchThatLacksAPageRemovesNothing` and `neitherChangesNorNothingIsAWholeHolding`.

**Cost.** SRU pages must come in order, and give some position.
