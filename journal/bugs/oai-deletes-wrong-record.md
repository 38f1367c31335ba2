# The OAI-PMH deletion of an authority record deleted the book with its number

**Found by** an independent test of release 0.4.0.

**How it showed.** A harvest of books and authorities removed a book, with exit 0.

**Cause.** The prefix of the latest live record cut the next deletions' identifiers, also if that record was then
rejected.

**Fix.** Only bibliographic records teach prefixes, all are remembered, and a deletion must fit exactly one. A header is
known by its place in a record, so a wrong or missing namespace no longer hides a deletion. A harvest of only deletions
was already refused unless `--id oai` or `oai-end` is given.

**Test.** `MarcXmlTest.onlyTheDeletionOfABookDeletesOne`.
