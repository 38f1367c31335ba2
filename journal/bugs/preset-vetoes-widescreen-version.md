# A fix made the preset part "Widescreen" from "Wide screen version"

**Found by** an independent test of the clients and the preset.

**How it showed.** So were "Centre ed." and "Center ed.", even with shared identifiers. Release 0.4.0 matched them.

**Cause.** Stems of five letters differ here, and two spellings agreed only if their routine words did too.

**Fix.** "Screen" is joined to the word before it, and "tre" is read as "ter".

**Test.** "An edition in two spellings, with other routine words" in `marc-cases.txt`.
