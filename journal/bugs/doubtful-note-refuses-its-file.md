# One doubtful word in a note refuses a whole MARC file (kept so)

**Found by** an independent test of the fixes for readers.

**How it shows.** Latin-1 `Réserve` in a note, under a leader that says MARC-8, refuses a file that 0.6.0 took.

**Cause.** The bytes read both ways, and no other record tells which is meant.

**What failed.** I let the leader decide, and counted the record as lossy. The original then had `Přez` for `Pérez`, with only a warning, so I took that back. The refusal names `--encoding`, with which the text is right.

**Test.** `WholeOriginalsTest.aSubjectThatReadsBothWaysNeedsItsEncoding`.
