# The preset matched "Band 2" with "Heft 2"

**Found by** an independent test of the preset's vetoes.

**How it showed.** Parts with the same numbers under different captions matched, as did "Vol. 1, book 2" and "Book 1, vol. 2". A supplement matched the volume of its number if they shared identifiers.

**Cause.** Parts were compared by their numbers alone, so that "Vol. 2" would match "2".

**Fix.** `part_kinds` says what each captioned number counts, and is joined to the numbers. A number with no caption, or a vague one such as "part" or "no.", yields every usual kind, so it still matches a volume or an issue. It cannot join the two, as their own score is a veto.

**Test.** Cases in `marc-cases.txt`, run by `MarcPresetCasesTest`. They failed before the fix.

Two more levels were the first plan, but would have used up the outcomes that are kept for a user's own comparison. Sharing the comparison of meetings and scales would have vetoed a record that gives only its meeting's number against one that gives only its volume.

An independent test broke the first version, which listed each captioned number by itself. One agreeing caption hid another that differed, "Supplement no. 2" lost its caption, and the H of "H-Z" was read as "Heft". A value is now a reading of all the numbers. Those cases were added, and failed first.

A third test found that version too sure of where a caption belongs. It parted "1. Band, 1789-1815" from "Band 1, 1789-1815", and "v. 1-v. 2" from "v. 1-2". A caption between two numbers now counts for either. It also found "Reihe A" merged with "Reihe B", whose letter was dropped.
