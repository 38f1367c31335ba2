# The preset merged "Vol. 2, A-Bar" with "Vol. 2, Bar-Cal"

**Found by** an independent test of the changes to the preset.

**How it showed.** Also "Ab-De" with "De-La", given a shared OCLC number.

**Cause.** Since the words of a name carry their place, its articles are dropped. "A", "De" and "La" passed for those.

**Fix.** A word that ends a clause or starts a range is no article. Reading every short word before a hyphen as a range would have broken "Vol-II".

**Test.** "Ranges of the alphabet with an end that reads like an article" in `marc-cases.txt`.
