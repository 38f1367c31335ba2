# One doubtful word in a note refused a whole MARC file

**Found by** an independent test of the fixes for readers.

**How it showed.** Latin-1 `Réserve` in a note, under a leader that says MARC-8, refused a file that 0.6.0 had taken.

**Cause.** An earlier fix counted guesses in unused fields like those in titles, although no fault there may make a record unreadable.

**Fix.** The leader decides. Unless the file's other records bear it out, the load counts those originals as lossy, and names `--encoding`.

**Test.** `WholeOriginalsTest.aSubjectThatReadsBothWaysIsCountedAndRefusesNothing`, which replaces a test of the refusal.

**Cost.** If the leader is wrong, the original has the wrong letters until it is loaded with `--encoding`. A record that also lost bytes is counted twice.
