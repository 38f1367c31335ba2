# A fix made the preset merge "Bd. 2" with "Sonderband 2"

**Found by** an independent test of the clients and the preset.

**How it showed.** With shared identifiers, "Vol. 2" also matched "Amendment 2" and "Workbook 2". Release 0.4.0 kept them apart.

**Cause.** An unknown word before a bare number could be the caption of a volume in another language.

**Fix.** Only listed captions count, and the list has those of more languages.

**Test.** "An unknown word before a number is no caption" in `marc-cases.txt`.

**Cost.** A volume under an unlisted caption misses a copy that words it otherwise. `MarcPresetCasesTest` has that as a known issue. The preset prefers a miss.
