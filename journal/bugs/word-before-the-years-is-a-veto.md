# A fix made the preset part "The war, 1914-1918" from "The war of 1914-1918"

**Found by** an independent test of [that fix](years-hide-a-longer-volume-name.md). 0.6.0 matched them.

**How it showed.** Two copies of a volume stayed apart despite one OCLC number.

**Cause.** A name could end before one word that starts a range, from a list that lacked "of", "in" and "for".

**Fix.** It can end before any run of prepositions, articles and words for "years" that leads to a range. The list has those of five languages.

**Test.** "A preposition before a part's years" in `marc-cases.txt`.

**Not taken.** Any word before a range would merge "Virginia, 1914-1918" with "Virginia Beach, 1914-1918" again.
