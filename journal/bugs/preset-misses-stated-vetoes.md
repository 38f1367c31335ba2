# The preset merged what the manual calls a veto

**Found by** a reading of the known issues.

**How it showed.** In invented cases, it merged a CD-ROM with a DVD-ROM, a DVD with an HD DVD, scales in versts and in leagues, "Vol. 1, Internal" with "Vol. 1, International", "Virginia ed." with "West Virginia ed.", recordings that share one of two 028s, and generic titles with fuller ones.

**Cause.** 007 has one code for those discs. Unknown units were dropped, and words were cut to stems that lie within each other. A list agrees if any two values do. A generic title needed a page count, and its form had to be its last word.

**Fix.** The new field `disc_format` reads the description. Scales keep their units, a volume's name its whole words, and an edition the count of its words. 028s are taken together. A census is generic, and a full record needs no page count for that rule. The changed normalizers have new names, so that stored results can still be verified.

**Test.** `MarcPresetCasesTest`. "India ed." and "Indiana ed." were [parted later](preset-takes-a-whole-name-for-a-short-form.md). No two records show that "County business patterns" is generic.

**Cost.** An abbreviated name of a volume no longer matches the whole one. Each MARC dump is read in full once, as the reader's version rose. A `dedupe` of the HathiTrust records has 4,746 true and 9 false matches before and after.

**What failed.** Taking every generic title without a page count lost one true pair and no false one. The value `dvd` lay within an HD DVD's words, as its `recording_format` is `dvd` too.
