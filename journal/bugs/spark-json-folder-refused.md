# A finished Spark folder of JSON was refused if its first part was empty

**Found by** an independent test of the readers.

**How it showed.** A folder with `_SUCCESS` and 25 records exited 2, as `part-00000` had no bytes.

**Cause.** Spark names JSON Lines `.json`, and always writes the first part. An empty `.json` file is no JSON.

**Fix.** A `.json` file that is named as Spark's parts are is JSON Lines.

**Test.** `LoadSinkTest.sparksEmptyPartIsJsonLines`.

**Unchanged.** `--replace` refuses any empty file, since a part whose copy failed has the same bytes. The message now says to leave it out.
The same test saw an empty table from fastparquet refused, as Hardwood does not take its footer. That was not worked on.
