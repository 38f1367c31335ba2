# In Python's `dedupe`, a job's `id` was the row's number

**Found by** a tester of the clients.

**How it showed.** A job that derives a field from `id` found no match.

**Cause.** `dedupe` loads the rows under their numbers, and dropped the column of ids.

**Fix.** With `job=`, the ids stay as the field `id`, which a job reads before the record's id. A job file may also be bytes, as in the result's metadata.

**Test.** `test_a_job_reads_the_tables_ids`.

**Cost.** None.
