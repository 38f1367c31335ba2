# The preset merged records that its page calls "never a match"

**Found by** an independent test of release 0.4.0, and a set of model-labelled cases.

**How it showed.** Full records matched although they differed in year (a reprint that quotes the first date), in edition (2.0 and 2.1, second and twenty-second, Arabic digits), in host issue (3/4 and 4/3), in key (B and B♭), in a meeting's place, in part (2A and 2B) or in carrier (known only from 338 $b, or not at all). A set joined its own volumes. "Vol. 2", "2" and "Volume two" did not match, which they had in 0.3.0.

**Cause.** Each veto compared a value that had lost the difference, or was skipped as one side had no value. `year` was a list that also held the imprint's first year. Designations are compared as sets, which have no order.

**Fix.** 
- `year` is the reader's year alone, which now takes the correction in "1999 [i.e. 2005]".
- `edition` keeps minor versions and reads compound ordinals. `letters` writes all digits in ASCII.
- `designation` marks volume and issue beside the bare numbers, so that a shorter statement is still a subset, and joins a note with its accidental. `venue` gives a meeting's city.
- `numbers` keeps a part's letter, and `captions` gives a record with a part a second title without "vol".
- An unnamed carrier becomes the list of possible ones, so it still differs from print.
- Whether a full record is a set or one volume is joined to its carrier.

**Test.** `MarcPresetCasesTest` with 24 new cases. Its check that bridged records stay apart now leaves out records that must match, which no earlier case had.

**Cost.** On the HathiTrust pairs, through `dedupe`, false matches fell from 10 to 8 and true ones from 4,742 to 4,714: precision 0.9979 to 0.9983, recall 0.929 to 0.924. The manifest's version is 3, so results of 0.4.0 that use these normalizers are [read as stored](../results-outlive-normalizers.md).

Separate comparisons for places and sets were the first plan. The preset's outcomes are within a factor of 3.1 of the limit of 2^62, and that room is kept for a user's own comparison.

An independent test broke the first version in both directions. Dropping captions from every title merged "V-6 engine" with "T-6 engine". A place in the same set as the
meeting's number, cut to three letters, merged Berlin with Bern and parted "Fla." from "Florida". Taking any second number for the issue parted articles by their pages. Those are mended.
