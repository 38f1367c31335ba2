# The preset merged "Rev. ed. 2, corrected reprint" with that of "Rev. ed. 3"

**Found by** an independent test of the changes to the preset.

**How it showed.** They matched. Release 0.4.0 parted them.

**Cause.** The fix for "2. unveränd. Nachdr." let any later word make a number that of a printing.

**Fix.** Right after a word for an edition, only the next word can. "2., durchges. Nachdr." still matches the third, as both number printings.

**Test.** "An edition's number before further words and a reprint" in `marc-cases.txt`.
