# Punctuation in a volume's name parted two copies

**Found by** an independent test of the fixes to the preset.

**How it showed.** "Vol. 2, Europe. France" and "Volume 2, Europe : France" stayed apart despite one OCLC number.

**Cause.** [The fix for whole names](preset-takes-a-whole-name-for-a-short-form.md) counted a name's words only up to its first colon or comma.

**Fix.** A name has one reading for each of its first three such ends, and one for its whole length.

**Test.** `MarcPresetCasesTest`, "Parts whose names differ only in punctuation".

That fix at first gave a count to a name of only years too, which parted "Vol. 2, 1837-1843" from its fuller copy. An independent test found that, and such a name has a reading without a count again.
