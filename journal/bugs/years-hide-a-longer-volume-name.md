# The preset merged "Vol. 1, Virginia, 1914-1918" with "Vol. 1, Virginia Beach, 1914-1918"

**Found by** an independent test of the late fixes. 0.6.0 merges them too.

**How it showed.** With one OCLC number they were one entity, and without the years they were two. Reading the rule also gave "Africa, Guinea" and "Africa, Guinea-Bissau".

**Cause.** A name had [one reading for each of its ends](volume-punctuation-is-a-veto.md), so any end of the shorter name could meet any end of the longer. The years of a range also counted as words, although they have no place.

**Fix.** One rule replaces the three patches: a name lies within a longer one only if that can end where the shorter does. One reading has the name's length, and a second has all its ends.
A range's years take no place, and a remark does not count in the length. The limit of three ends is gone, as ends no longer multiply the readings. `part_names` has revision 3.

**Test.** "Parts of which one name has further words, beside a part that both share" in `marc-cases.txt`.

**Cost.** "Theory : an introduction" now misses "Theory : an introduction to waves", which has the shape of the Guineas.
No real match changed: not the 5,200 among the HathiTrust records, nor the 20,223 among 129,339 government records.

**Nearly missed.** "Europe from 1914 to 1918" had matched "Europe, 1914-1918" only through the miscount. A name may now end before the word that starts a range.

**What stays.** A name that starts with "With" passes for a remark, so "With Lee" lies within "With Lee in Virginia", as "With index" does within "With index and maps".
