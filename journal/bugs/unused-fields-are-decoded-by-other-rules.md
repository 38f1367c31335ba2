# Notes and subjects were decoded by weaker rules than titles

**Found by** an independent test of MARC files.

**How it showed.** Latin-1 `Pérez` in a 650 was stored as `Přez`. Escapes in a 505 stayed raw under a UTF-8 leader. A Chinese name without its escapes was mended in `names`, but not in the original.

**Cause.** Only the used fields were searched for escapes or counted as guesses, and the original sought lost escapes in each field alone.

**Fix.** All fields show escapes, a guess in any field enters the file's evidence, and one stripped field has the record's others mended.

**Test.** `WholeOriginalsTest`.

**Cost.** A small MARC-8 file whose only accents read both ways needs `--encoding marc8`.
