# The preset parted a meeting in "Wien" from the same in "Vienna", and "Tome 2e" from "Tome deuxième"

**Found by** an independent test of the preset's new vetoes.

**How it showed.** Records that 0.4.0 had matched got a veto.

**Cause.** A meeting's city was compared as spelled. After a caption, "2e" was read as part 2, letter e.

**Fix.** `city` gives about 45 large cities their English name. After "tome", "2e" is an ordinal.

**Test.** Cases in `marc-cases.txt`, run by `MarcPresetCasesTest`. They failed before the fix.

A city that is not listed, or a transliteration, still gives a missed match. That is the side on which the preset errs. Letting a shared identifier lift the veto would merge the sessions that one meeting held in two cities, which often share a set's ISBN.

An independent test broke the first version, which translated only a whole place: "München" no longer matched "München-Neuherberg". It now goes word by word. Only the city is compared, so "Hannover, Germany" equals "Hanover, N.H.", as any two cities of one name do.
