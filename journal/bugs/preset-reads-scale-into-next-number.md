# A map's ratio ran into the length behind it

**Found by** an independent test of the clients and the preset.

**How it showed.** "Scale 1:2,400. 200 ft. to 1 in." was vetoed against "Scale 1:2,400".

**Cause.** `thousands` follows `fold`, which drops the full stop, and joined every group of three digits.

**Fix.** Once groups are joined, one before a unit of length starts a new number.

**Test.** "A map's ratio before a length of three digits" in `marc-cases.txt`.

**Still open.** Scales are compared as sets of numbers, so that a ratio matches itself with words added. "1 in. = 1 mile" then lies within "1 in. = 4 miles". `MarcPresetCasesTest` has that as a known issue.
