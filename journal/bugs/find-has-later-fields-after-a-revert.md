# After `revert --to`, `find` had a later publication's fields

**Found by** the tester of [the fix that keeps no edition whole for a field](a-new-field-uses-up-an-anchor.md), which caused it.

**How it showed.** After a revert to an archived publication, `find` gave an empty column for a later field, and refused a field that was empty then.

**Cause.** Such a publication's records lie over the batches of a later one. Exports took their fields from the publication's shape, but `find` and the web page from the batches.

**Fix.** Both ask `PublishedRecords.fields`.

**Test.** `ArchiveTest.otherFieldsKeepNoEditionWholeAndComeBackWithTheirPublication`.

**Cost.** None.
