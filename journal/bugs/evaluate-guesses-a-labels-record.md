# `evaluate` guessed which record a label's id meant

**Found by** an independent reading of the command.

**How it showed.** An id without its source, which two sources had, was given to whichever of them had a match. Labels that spelled one record both as `s:1` and as `1` counted its pair as wrong and as missed.

**Cause.** Only the records of matches were compared with each other.

**Fix.** Once a match is found through an id without its source, the command reads all the job's records, and refuses an id that may name two or is spelled in two ways.

**Test.** `EvaluationTest.anIdThatMayNameTwoRecordsOrIsSpelledTwoWaysIsRefused`.

**Cost.** Such an evaluation waits for the job's entities, which list its records.
