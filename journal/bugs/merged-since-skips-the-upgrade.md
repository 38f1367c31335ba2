# `merged --since N` missed the rows that the upgrade had changed

**Found by** a tester of the upgrade from 0.7.0.

**How it showed.** A reader who had missed a night kept `n/a`, where the full export now has another member's value.

**Cause.** Only the last publication of 0.7.0 gets a shape, and not even that one if a revert follows it. An unknown shape counted as the same rules.

**Fix.** With an unknown shape, every entity is written. The exception is a catalogue that this release has not published yet and whose kept jobs have no `missing`, as no export of it can have differed.

**Test.** `ChangeTimesTest.allRecordsFollowAPublicationWhoseShapeIsNotKnown`.

**Cost.** Such a reader gets every row once more, as readers of MARC do.
