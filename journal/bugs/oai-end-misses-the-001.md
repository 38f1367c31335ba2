# `--id oai-end` doubled changed records and kept deleted ones

**Found by** an independent test of the readers.

**How it showed.** After a dump of two records, a harvest that changed one and deleted the other left three, with exit 0.
Its identifiers were like `KOHA-OAI-TEST:001` or `oai:example.org:LIB01-001`.

**Cause.** The manual said that ending in the 001 was enough, but only `oai:REPOSITORY:` is taken off.

**Fix.** The file is refused if the rest still has a prefix before the record's 001, or if a deletion has another scheme than `oai:`.

**Test.** `MarcRecordsTest.anOaiEndThatWouldMissItsDumpsRecordIsRefused`.

**Not chosen.** Taking such prefixes off too. That would silently change the ids of sources that were only ever harvested, and a file of only deletions
does not show where `LIB01-` ends.

**Cost.** A source that was harvested so needs `--id oai`, and a new load unless its identifiers lack `oai:`.

## A prefix that ends in a digit

**Found by** an independent test of the clients and connectors, with `oai:example.org:ABC01000000042` and the 001 `000000042`.

**Cause.** A digit before the 001 was taken for chance. It can be: a repository may use its own numbers, which its dumps have in `999$c`, so that 11 has the 001 `1`.

**Fix.** It is a prefix if it is only zeros, or if every record of the file has one. The test above shows it.

**Cost.** A harvest of one record whose number ends in its 001 by chance is refused.

## A harvest of only deletions

**Found by** a reading of this file. The deletion of `oai:x.org:bib/42` left the record 42, with exit 0. It cannot hit a wrong record: the id `bib/42` is simply unknown.

**Fix.** The file cannot tell, but the stored records can. Such a batch is refused if it removes nothing, while one of its first 50 ids is live without a prefix.
A refusal never holds back a change, as the batch would have made none.

**Test.** `OaiEndsTest`.

**Not chosen.** Refusing every end with a slash. Handles such as `123456789/42` are whole ids.

**Cost.** One more look-up for such a batch, which is left out beyond 100 batches. The staged batch has one more member.

That check [missed some prefixes and refused some repeats](oai-deletions-behind-a-digit-prefix-miss.md).
