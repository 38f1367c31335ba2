# The preset merged a volume with its supplement or index

**Found by** an independent test of the clients and the preset.

**How it showed.** "Vol. 2" matched "Supplementband 2" and "Vol. 2, Index", and "Vol. 1, pt. 2" matched "Vol. 1-2", with no shared identifier. 0.4.0 had kept the first and the last apart.

**Cause.** Only numbers and the captions beside them were compared, and a range was two numbers.

**Fix.** [One parser](preset-merges-lettered-parts.md) reads the whole statement. A supplement, appendix, index or new series is a step of the numbering, other words before the first number mark it, and a range is one number.

**Test.** Cases at the end of `marc-cases.txt`, run by `MarcPresetCasesTest`.

An unknown word just before a bare number, as in "Atlas 2", was left to match "Vol. 2", as it may be a caption in another language. [That was a mistake](preset-merges-volume-with-special-volume.md).
