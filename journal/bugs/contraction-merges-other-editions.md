# A fix made the preset merge "Int'l ed." with "Intermediate ed."

**Found by** an independent test of [that fix](contracted-edition-is-a-veto.md). 0.6.0 merges them too.

**How it showed.** With one OCLC number they were one entity, while "Int'l ed." and "International ed." stayed apart.

**Cause.** A contraction only ceased to be whole, so its first three letters lay within any word.

**Fix.** The vocabulary has each contraction's word, and `edition_name` reads that in its place.

**Test.** "A contraction stands for its own word alone" in `marc-cases.txt`.

**What failed.** `edition_variant` read it too at first, so that "Int'l" joined "International". A test of that fix saw it part from "Internat.", "Int." and "Internationale", which name no variant. Each form that is added to the list parts from those that are not, so we took it back.

**Still open.** "Int'l ed." and "International ed." stay apart, as in 0.6.0 (`MarcPresetCasesTest.aShortenedVariantMatchesItsCopy`, expected to fail).
