# The preset merged "Rev. 2, reprinted" with "Rev. 3, reprinted"

**Found by** an independent test of the changes to the preset.

**How it showed.** The two matched, and the first missed "Rev. 2".

**Cause.** A statement with a printing and no word for an edition gave no number.

**Fix.** A first "Rev." before a short, plain number counts as such a word.

**Test.** "A numbered revision that was reprinted" in `marc-cases.txt`.

**What the first fix broke.** It parted "Rev. 2. print." from "Rev. 3. print.", whose numbers count printings.
