# A dump of saved pages removed a record that had slipped between them

**Found by** a reading of the code.

**How it showed.** A deletion during a harvest shifts the list, so one record is on no page. If another was added meanwhile, the count fitted, and `load --replace` removed the missed one.

**Cause.** Only `sync` looked at datestamps for that.

**Fix.** `Harvest` counts a dump as damaged if a later page has a record that may have changed since the first response. `sync` settles such doubts by another pass, so its pages are exempt, and so are those of `--whole`.

**Test.** `HarvestsTest.aListThatChangedBetweenItsPagesRemovesNothing`.

**Cost.** If a server dates by days and changes daily, the withdrawals of its saved harvests come one dump late.
