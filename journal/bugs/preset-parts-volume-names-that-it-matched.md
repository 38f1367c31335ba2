# A fix made the preset part "Vol. 2, Theatre" from "Vol. 2, Theater"

**Found by** an independent test of the preset's fixes.

**How it showed.** Even with shared identifiers. So were "Tumours" and "Tumors", "Defence" and "Defense", "The nineteenth century" and "Nineteenth century", and "Teilbd. 2" and "Teilband 2".

**Cause.** [Stems of six letters](preset-merges-parts-named-alike.md) reach the letters that differ. A number was read otherwise after an article, and "Teilband" was no listed caption.

**Fix.** Names share the editions' rule for British spelling. An article no longer changes how a number is read, and the caption is listed.

**Test.** "The name of a volume in British and American spelling" and two more cases in `marc-cases.txt`.

**Cost.** "Civil War" now misses "American Civil War", as "Virginia" must miss "West Virginia". `MarcPresetCasesTest` has that as a known issue.
