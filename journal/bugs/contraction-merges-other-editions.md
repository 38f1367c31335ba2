# A fix made the preset merge "Int'l ed." with "Intermediate ed."

**Found by** an independent test of [that fix](contracted-edition-is-a-veto.md). 0.6.0 merges them too.

**How it showed.** With one OCLC number they were one entity, while "Int'l ed." and "International ed." stayed apart.

**Cause.** A contraction only ceased to be whole, so its first three letters lay within any word. `edition_variant` did not know it at all.

**Fix.** The vocabulary has each contraction's word, and `edition_name` and `edition_variant` read that in its place. The latter has revision 2.

**Test.** "A contraction stands for its own word alone" in `marc-cases.txt`.
