# The preset parted "Vol. 2 (1990)" from "Vol. II (1990)"

**Found by** an independent test of the changes to the preset.

**How it showed.** Also from "2. Bd. (1990)", despite a shared OCLC number. Release 0.4.0 matched them.

**Cause.** The fix for years in names took a year for part of the name unless a digit stood before it.

**Fix.** It is part of the name only after a word of the name, or as the start of a range. A range carries no place, so "1900-1950" is part of "Letters, 1900-1950".

**Test.** "A year after a volume's number in any form" in `marc-cases.txt`.

**What the first fix broke.** It gave a range's years the first place, so "To 1900" lay within "1900-1950". They now have a mark of their own. That first needed two whole years, and so missed "1900-50". Asking for a dash and a digit instead missed "c. 1500-c. 1700", so either counts.
