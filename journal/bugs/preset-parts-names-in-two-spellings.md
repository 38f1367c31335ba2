# A fix made the preset part "Böden" from "Boeden" in the name of a volume

**Found by** an independent test of the preset's fixes.

**How it showed.** So were "Non-linear" and "Nonlinear", and "Wide screen ed." and "Widescreen ed.".

**Cause.** [Names of parts](preset-merges-lettered-parts.md) and longer stems of editions had begun to count, word by word.

**Fix.** A name's umlauts are folded, as is the u of "colour". Two statements that are equal without their spaces agree, and so does one name on either side of the number. A lower-case "index" after two words is a subject.

**Test.** Two cases in `marc-cases.txt`.

**Not chosen.** Taking only a short name for an index would merge "Vol. 2, Theory of waves. Index" with its volume, and the preset prefers a miss.
