# A fix made the preset merge "Series 2, 1001" with "Series 2"

**Found by** an independent test of the preset's fixes.

**How it showed.** With shared identifiers. So did "Vol. 5, 1990" with "Vol. 5, 1990-1995", and "Vol. 2, The first half" with "Vol. 2".

**Cause.** [Numbers in a name](preset-vetoes-volume-by-its-name.md) had stopped counting as parts, and a shorter name passes for a longer one.

**Fix.** A year belongs to the name only in a range or after a word. The rule for numbers after an article is undone, as a false merge costs more than a miss.

**Test.** "Years and numbers in the name of a volume" in `marc-cases.txt`.

**Not changed.** "2., durchges. Nachdr." now states no edition, like "2nd printing", and so matches "3. Aufl." given shared identifiers. The manual says so of a record that states none.
