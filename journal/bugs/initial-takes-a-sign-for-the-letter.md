# `initial` took a no-break space for the forename's first letter

**Found by** an independent test of the answers.

**How it showed.** With U+00A0 after the comma, "Smith, Ann" matched "Smith, Bob", and missed herself with a plain space.

**Cause.** The scan stopped at the first byte beyond ASCII.

**Fix.** It reads characters, up to a letter. A modifier letter is none, as `letters` drops the mark of "ʻAli".
`surname` and `person` kept "Anonymous" beside a no-break space, and now drop it. All three have revision 2.

**Test.** The `initial` and `surname` rows of `CatalogNormalizersTest`.

**Cost.** The next job with one of them is a full one.
