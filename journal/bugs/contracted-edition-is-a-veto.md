# A fix made the preset part "Gov't ed." from "Government ed."

**Found by** an independent test of the fixes to the preset. 0.6.0 matched them.

**How it showed.** They stayed apart despite shared identifiers, as did "Nat'l ed." and "National ed.".

**Cause.** [A short word without a period counts as whole](preset-takes-a-whole-name-for-a-short-form.md), and a contraction needs no period.

**Fix.** The vocabulary lists the usual contractions, which are never whole. Only those of four letters matter, as longer ones mostly differ in their stems. `edition_name` has revision 3.

**Test.** "An edition's word that is contracted" in `marc-cases.txt`.

**What failed.** I first took an apostrophe before consonants for the mark. But `letters` has dropped it by then, also in saved copies of the preset. The list covers "Govt ed." too.

**What stays.** "Ed. India." lies within "Ed. Indiana.", because a closing period looks like that of "Ed. compl." beside "Ed. completa.". "Compl ed." looks like "India ed.".
