# The preset parted "Vol. 2" from "Vol. 2, 1900-1950"

**Found by** an independent test of the clients and the preset.

**How it showed.** Even with shared identifiers. So were "To 1877", "The eighteenth century", "The two towers" and "Dietary supplements".

**Cause.** Each number, and each word such as "supplement", was a further step of the numbering.

**Fix.** After the numbering, a year in a range or after a word belongs to the name, unless a caption follows it. A wider rule [merged other parts](preset-merges-parts-with-year-like-numbers.md).

**Test.** "Years and numbers in the name of a volume" in `marc-cases.txt`.

**Wrong guess.** Taking every year after a number for a name would have merged the parts "1999" and "1999-2000". A year after a year is still a step.

**Still open.** "Dietary supplements" and "Index theory" read like "Annual supplements" and "Index nominum", which are other parts, and "The two towers" like "The first half". `MarcPresetCasesTest` has that as a known issue.
