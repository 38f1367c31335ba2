# `sync` removed a record that had slipped between saved pages

**Found by** a tester.

**How it showed.** A zip of saved pages in a folder of dumps removed the record, where `load --replace` [held it](saved-harvest-loses-a-slipped-record.md).

**Cause.** Every batch with marks of progress counted as a harvest that `sync` had settled by another pass.

**Fix.** `sync` states that for its own harvests alone, by the parameter `settled`.

**Test.** `HarvestsTest.marksOfProgressDoNotSettleAHarvest`.

**Cost.** One more parameter in the API.
