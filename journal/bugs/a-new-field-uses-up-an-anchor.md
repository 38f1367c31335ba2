# A publication with a field more or less counted as large

**Found by** reading, after [small publications had used up the anchors](small-publications-use-up-the-anchors.md).

**How it would show.** A source whose changes add and remove a field 500 times shortens the day of readable publications.

**Cause.** An archived publication is made from a later one, and its export took the columns from that one's batches. So the archive kept an edition whole whenever the fields differed.

**Fix.** An export takes its columns from the publication's own `TableShape`, which the archive already kept.

**Test.** `ArchiveTest.otherFieldsKeepNoEditionWholeAndComeBackWithTheirPublication`.

**Cost.** None is known.
