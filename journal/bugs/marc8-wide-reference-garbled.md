# In MARC-8, a reference above U+FFFF became another character

**Found by** an independent test of release 0.4.0.

**How it showed.** `&#x20B9F;` was stored as a Tamil letter.

**Cause.** marc4j casts the number to 16 bits.

**Fix.** It gets such a reference as two surrogates, and so keeps its other repairs. Five digits without a semicolon, as
YAZ writes them, are read too.

**Test.** `Iso2709Test.marc8GivesTheSameNameAsUtf8`.
