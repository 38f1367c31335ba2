# The preset merged editions that name a printing, or differ in a letter or late in a word

**Found by** an independent test of the clients and the preset.

**How it showed.** "2. Aufl., Nachdruck" matched "3. Aufl., Nachdruck", "Ausg. A" matched "Ausg. B", and "Missouri ed." matched "Mississippi ed.".

**Cause.** Any printing dropped all numbers unless a later word began with "ed". Single letters were dropped, and words were cut to three letters.

**Fix.** One list of words for an edition serves all the tests, and only the printing's own number is dropped. A letter after such a word is kept. A long word gives its first three and its first five letters, so an abbreviation is still part of the whole word.

**Test.** Cases at the end of `marc-cases.txt`, run by `MarcPresetCasesTest`.

**Cost.** Two statements that each abbreviate another word no longer agree, nor do two with a slip in a word's fourth or fifth letter. That cost 2 of 633 matches among 9,281 records of the US Government Publishing Office.
