# The preset parted "Part A" from "Pt. A"

**Found by** an independent test of the changes to the preset.

**How it showed.** Two full records with a short title and the same identifiers scored -1.

**Cause.** The title holds the part, and `captions` dropped a caption only beside digits.

**Fix.** It also drops one before a single letter. The part is still compared by itself.

**Test.** "A lettered part, abbreviated or not" in `marc-cases.txt`.

**What the fix broke.** "Part A" then matched "Parts A-B", which only the title had parted. A range of letters is now one number. That first missed "Pt. A/B", and then took "Reihe A/Band 2" for one.
