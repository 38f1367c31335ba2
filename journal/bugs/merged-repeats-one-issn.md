# Merged MARC had one ISSN four times

**Found by** an independent test of merged MARC.

**How it showed.** Four members spelled one ISSN with `$2`, with `$l`, and without its hyphen. An empty `$z` repeated an ISBN likewise.

**Cause.** Whole fields were compared, and only ISBNs were normalized.

**Fix.** `StandardNumbers` compares single numbers. What a later field adds to a known number joins the first field. Equal numbers stay apart only if each names another scheme or publisher.

**Test.** `MergedMarcTest`.

**Cost.** Two spellings of a publisher still give two 028s.

**What else was considered.** Keeping the fullest field loses a cancelled number that only a shorter field has.
