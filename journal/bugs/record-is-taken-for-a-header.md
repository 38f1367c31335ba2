# A record was taken for a second header

**Found by** an independent test of input files.

**How it showed.** `ID,Country,Indonesia` under `id,level,country` vanished, and later rows got the wrong fields.

**Cause.** A row was a header if most of its cells were known names.

**Fix.** A row of the header's width is a header only if all its names are known. With a new one it is refused, as it reads both ways.

**Test.** `TableReaderTest.aRowOfKnownNamesAndANewOneIsInDoubt`.

**Cost.** Joined files of one width with different columns must be loaded apart.

**What I rejected.** Letter case would tell this row, but not `id,language,Indonesian`.
