# A harvest missed a record for good, if another was added meanwhile

**Found by** a tester of `sync`, with a server that pages by offset.

**How it showed.** One record was edited or purged between two pages, and one was added. An unchanged record slipped through, and `--full` removed it.

**Cause.** Where the server gave `completeListSize`, only the number of different identifiers was compared with it. Each new record made up for one that had slipped.

**Fix.** `OaiPass` also compares the first page's size with the records that it must have counted: those on that page, and those that have not changed since. If they are fewer, the list is read again.

The same tester found that a dump could be the first of two passes, although only the second had seen an edited record. That record was removed until the next harvest, and lost its lasting id. A dump is now a pass that has all identifiers of the other.

**Open.** `load --replace` of saved pages still counts only different identifiers. That was read, and not tried.

**Test.** `HarvesterTest.aNewRecordDoesNotMakeUpForOneThatSlips` and `aDumpHasTheEditedRecordThatOnlyItsSecondPassSaw`.

**Cost.** A list of several pages is read twice if a record changed during it, or in the second or day before it.
