# A fix made the preset part "Vol. 2, Paediatrics" from "Vol. 2, Pediatrics"

**Found by** an independent test of the preset's fixes.

**How it showed.** Two such records with one ISBN and one OCLC number scored -246, a veto. Release 0.4.0 compared only the numbers of parts.

**Cause.** [Names of parts](preset-merges-lettered-parts.md) are compared by the starts of their words, and "ae" was always read as an umlaut: "padi" against "pedi".

**Fix.** A name with "ae" or "oe" has a second reading, with "e" alone.

**Test.** "The name of a volume in British and American spelling" in `marc-cases.txt`.

**Still open.** A slip in a word's first letters, or a translated name, still makes another part. `MarcPresetCasesTest` has that as a known issue. The preset has no room for a further level that compares the names by edit distance.

**Not chosen.** Stems without vowels would cover every such spelling, but also join "Men" and "Mines". Two differing words, as in "Oesophagus and haematology", lose the veto, but in full records still score just under the threshold as another title.
