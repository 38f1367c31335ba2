# A truncated list doubled a pair, and paired a record with itself

**Found by** an independent test of the core.

**How it showed.** With `oversized: truncate`, a record listed the numbers 1 to 24,999 as keys. The job committed one pair twice, and the record with itself, against promise 2. The coverage check passed.

**Cause.** [Truncation](one-marc-record-fails-the-presets-job.md) cut `22222` to `2`, which the list already had. Keys rely on distinct values. A joined value could also be cut to a stump that another record had.

**Fix.** Only a row's first value is ever cut; a later one that does not fit is left out. The column goes through `FieldBuilder`, like every derived one, which drops blanks and repeats.

**Test.** `TruncatedRecordsTest`.
