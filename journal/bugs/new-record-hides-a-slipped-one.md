# A harvest missed a record for good, if another was added meanwhile

**Found by** a tester of `sync`, with a server that pages by offset.

**How it showed.** One record was edited or purged between two pages, and one was added. An unchanged record slipped through, and `--full` removed it.

**Cause.** Where the server gave `completeListSize`, only the number of different identifiers was compared with it. Each new record made up for one that had slipped.

**Fix.** `OaiPass` also compares the first page's size with the records that it must have counted: those on that page, and those that have not changed since. If they are fewer, the list is read again.

**Test.** `HarvesterTest.aNewRecordDoesNotMakeUpForOneThatSlips`.

**Cost.** A list of several pages is read twice if a record changed during it, or in the second or day before it.
