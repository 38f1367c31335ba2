# A refused job could run under its key after 50,000 later refusals

**Found by** a comparison of the documents with the code.

**How it showed.** In a test, the repeat of a refused job started a run once its refusal was no longer among the latest 50,000.

**Cause.** The hashes of forgotten refusals were stored, but a start checked only those of forgotten jobs.

**Fix.** `StartOnce.checkKey` checks both. Logs of earlier formats do not call it, so they replay as before.

**Test.** `LateChangesTest.aRefusedJobNeverRunsAlthoughItsReasonIsForgotten`.

**Cost.** None.
