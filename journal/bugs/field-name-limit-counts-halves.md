# A field name of 129 rare characters was refused as over 256

**Found by** an independent test of the stated limits.

**How it showed.** Characters above U+FFFF counted twice.

**Cause.** The limit counted UTF-16 units.

**Fix.** It counts code points.

**Test.** `TableReaderTest.theLimitOnANameCountsCharactersNotTheirHalves`.

The same test saw `f1` and `F1` count as two of a file's 1,000 names. That is meant: each spelling is remembered.
