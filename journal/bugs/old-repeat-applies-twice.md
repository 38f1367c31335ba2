# A repeat older than the remembered keys applied twice

**Found by** a reading of the documents and the code of release 0.4.0.

**How it showed.** After 50,000 later batches, undos, drops or jobs, a key counted as new.

**Cause.** A key was forgotten with its answer.

**Fix.** A 64-bit hash of each forgotten key stays (`ForgottenKeys`), and such a key is refused. Only commands of format 5 check it, so old logs replay as before.

**Test.** `KeysTest.aRepeatOlderThanTheRememberedKeysIsNotApplied`.

**Cost.** 9 bytes of metadata a key, for good: 13 MB a year at 4,000 loads a night. Keys that an older release has already forgotten cannot be told.
