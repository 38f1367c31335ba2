# One value that ended in `GMT+1` failed the job

**Found by** an independent test of matching and training.

**How it showed.** `run` exited 4 with an index out of bounds.

**Cause.** The JDK's parser for `OOOO` reads past the text's end, and only `DateTimeException` was caught.

**Fix.** Any exception of the parser means that the format does not fit.

**Test.** `TextNormalizersTest.givesItsValues`.
