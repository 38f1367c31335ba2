# `match` gave no warning for dates that fit no format

**Found by** an independent test of the answers.

**How it showed.** A file with `3/9/1950` lost the job's veto on dates, so 20 of 20 namesakes matched without a word.

**Cause.** [The count of such records](unfit-date-format-is-silent.md) was taken only in jobs, and a table has no place for a warning.

**Fix.** `match` counts them, and the node sends the job's warning in the header `Evenmatch-Warning`. The command prints it, the Python client raises it as a warning, and the Java library logs it.

**Test.** `SearchIT.matchWarnsOfDatesThatFitNoFormat`, and its like in `test_client.py`.

**Not taken.** `match` promises the pairs that a job would find, so it cannot refuse a file for one "unknown" that a job accepts.
