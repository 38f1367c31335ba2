# In MARC-8, a `$0` after an escape became part of the name

**Found by** an independent test of release 0.4.0.

**How it showed.** `Наука` was stored with `|!` and a URL behind it.

**Cause.** marc4j mends vertical bars that became subfield delimiters, and after any escape suspects sound delimiters
too.

**Fix.** `Marc8Converter` shows that repair only the stretches in which Cyrillic or a multibyte script is in force.
Dropping the repair would have lost real damaged records that it mends; these load as before.

**Test.** `Iso2709Test.marc8GivesTheSameNameAsUtf8`.
