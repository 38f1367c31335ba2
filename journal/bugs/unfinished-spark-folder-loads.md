# A folder that Spark was still writing was loaded

**Found by** an independent test of the readers.

**How it showed.** With 19 of 20 parts, `--replace` exited 0 and removed the records of the missing one.

**Cause.** Only files were searched for `_temporary`, which may hold only folders. Databricks' `_started_N` was merely left out.

**Fix.** `WriterMarks` sees every entry of a folder or archive, and wants a `_committed_N` beside each `_started_N`.

**Test.** `ArchivesTest.anUnfinishedWriteIsRefused`.
