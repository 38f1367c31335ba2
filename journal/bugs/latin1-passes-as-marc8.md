# A small Latin-1 MARC file can be read as MARC-8 (open)

**Found by** [the trials of the detector](../latin1-or-marc8.md).

**How it showed.** `Tâoism` in Latin-1 loads as `Tóism`.

**Cause.** Both records have the same bytes, and leaders say MARC-8 for both.

**Fix.** None is exact, and no new rule was tried. Asking for more proof would refuse sound MARC-8 files with one
accented word, such as `López`, which has the same two bytes. Asking for less would garble more.

**Test.** `Marc8OrLatinTest.latin1ThatIsSpelledLikeMarc8IsRefused`, expected to fail.
