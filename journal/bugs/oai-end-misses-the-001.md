# `--id oai-end` doubled changed records and kept deleted ones

**Found by** an independent test of the readers.

**How it showed.** After a dump of two records, a harvest that changed one and deleted the other left three, with exit 0.
Its identifiers were like `KOHA-OAI-TEST:001` or `oai:example.org:LIB01-001`.

**Cause.** The manual said that ending in the 001 was enough, but only `oai:REPOSITORY:` is taken off.

**Fix.** The file is refused if the rest still has a prefix before the record's 001, or if a deletion has another scheme than `oai:`.

**Test.** `MarcRecordsTest.anOaiEndThatWouldMissItsDumpsRecordIsRefused`.

**Not chosen.** Taking such prefixes off too. That would silently change the ids of sources that were only ever harvested, and a file of only deletions
does not show where `LIB01-` ends. For the same reason such a file still passes; any harvest with a record in it is refused.

**Cost.** A source that was harvested so needs `--id oai`, and a new load unless its identifiers lack `oai:`.
