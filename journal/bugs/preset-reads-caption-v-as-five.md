# The preset parted copies of a volume by reading "v." as five, or "T. I" as no number

**Found by** an independent test of the clients and the preset.

**How it showed.** "2nd ser., v. 3" and "Ser. 2, vol. 3" were vetoed, which 0.4.0 had matched. So were "T. I" and "T. 1", and "Erstes Heft" and "Heft 1".

**Cause.** A Roman letter counted after any word of one list of captions, to which an earlier fix had added "ser", and after no word of the other lists. Some ordinals and the numerals above 30 were missing.

**Fix.** [One parser](preset-merges-lettered-parts.md) reads the whole statement. It sees commas, periods and case.

**Test.** Cases at the end of `marc-cases.txt`, run by `MarcPresetCasesTest`.
