# Merged MARC had one ISSN four times

**Found by** an independent test of merged MARC.

**How it showed.** Four members spelled one ISSN with `$2`, with `$l`, and without its hyphen. An empty `$z` repeated an ISBN likewise.

**Cause.** Whole fields were compared, and only ISBNs were normalized.

**Fix.** `WorkNumbers` compares single numbers. What a later field adds to a known number joins the first field. Equal numbers stay apart only if each names another scheme or publisher.

**Test.** `MergedMarcTest`.

**Cost.** Two spellings of a publisher still give two 028s.

**What else was considered.** Keeping the fullest field loses a cancelled number that only a shorter field has.

**What the fix broke.** An independent test of it found that the first version joined on any first number, so a shared `$z` put a paperback's ISBN into the ebook's field. A number without a publisher also swallowed all with one. Fields now join only on their `$a`, and the first takes the first scheme that is named. The same test found an LCCN repeated in an 035 with blanks.
