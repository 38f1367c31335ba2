# The preset merged "India ed." with "Indiana ed.", and "Virginia" with "Virginia Beach"

**Found by** a reading of the known issues against the manual, which calls another edition's wording and another part a veto.

**How it showed.** The two editions matched. "Vol. 1, Virginia" and "Vol. 1, Virginia Beach" matched with their set's identifiers.

**Cause.** A statement passes if its words all lie in the other's. `fold` had dropped the period that tells "Compl." from a whole word, and nothing marked the end of a volume's name.

**Fix.** `edition_name` reads the statement before it is folded, and also gives a short word whole unless a period follows it. Longer words already differ in their stems.
`part_names` adds the count of the name's words. The count stops at a comma, a colon, a year or "with", as copies leave out dates and subtitles. Both have revision 2.

**Test.** "Parts of which one name has further words" and "Editions of which one whole word starts the other" in `marc-cases.txt`.

**Cost.** "Compl ed" without its period misses "Complete ed.", and "Vol. 2, Theory" misses "Vol. 2, Theory of waves".
No real match changed: not the 5,200 among the HathiTrust records, with 4,746 true and 9 false labelled ones, nor the 26,399 among 32 files of government records. So the gain shows only in invented cases.

**Wrong guess.** We had held that "India ed." has the shape of "Compl. ed.". That is so only after `fold`.

**Left as errors.** `MarcPresetCasesTest` keeps five expected failures, and the manual lists each. None is a stated veto.
A higher weight for a series number [lost seven true pairs and no false one](../marc-false-merges.md), and labelled cards with an added word [are nearly all true](../generic-titles.md).
