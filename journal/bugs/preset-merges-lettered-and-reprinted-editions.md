# The preset merged "Rev. A" with "Rev. B", and reprints of different editions

**Found by** an independent test of the clients and the preset.

**How it showed.** Also "Ausgabe N, 1. Aufl." with "Ausgabe S, 1. Aufl.", "2. Nachdr. der 3. Aufl." with that of the fourth, "Wyd. I" with "Wyd. V", and "College ed." with "Collector's ed.".

**Cause.** A letter counted in too few places. Only the word right after a number could make it that of a printing. Words were cut to five letters.

**Fix.** A letter also counts before a number and after a last "Rev.", and a Roman one on either side of "ed.". All words up to the next number tell what a number counts. Words are also cut to seven letters, which replaces a list of regions.

**Test.** "Editions that differ in a letter before a number" and the next case in `marc-cases.txt`.

**Still open.** "Virginia ed." lies within "West Virginia ed.", as "Compact ed." lies within "New compact ed.". `MarcPresetCasesTest` has that as a known issue.
