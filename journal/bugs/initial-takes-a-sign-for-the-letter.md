# `initial` took a no-break space for the forename's first letter

**Found by** an independent test of the answers.

**How it showed.** With U+00A0 after the comma, "Smith, Ann" matched "Smith, Bob", and missed herself with a plain space.

**Cause.** The scan stopped at the first byte beyond ASCII.

**Fix.** It reads characters, up to a letter. A modifier letter is none, as `letters` drops the mark of "ʻAli".

**The same mistake elsewhere.** I gave every normalizer the pinned inputs with no-break spaces. Of those that need not follow `fold`, `squeeze`, `clauses`, `proper_names`, and those of parts and extents gave other values: "12 v." had 12 pages.
`surname` and `person` kept "Anonymous". `PlainSpaces` now stands before each of them, and their revisions have risen.

**Test.** The rows with such spaces in `CatalogNormalizersTest`.

**Cost.** The next job with one of them is a full one. Each takes one more scan of its column, which I have not timed.
