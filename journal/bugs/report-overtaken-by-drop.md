# A report that a drop overtook spoke of lost data

**Found by** a reading of the documents and the code of release 0.4.0.

**How it showed.** In a test, a drop between reading the run and its manifest gave the error of a missing file.

**Cause.** `Jobs.report` takes no hold.

**Fix.** After a failure it looks the job up again, and so answers that it is gone. A hold would cost a log entry and keep the files of every job that a page shows.

**Test.** `KeptRunsTest.aReportThatADropOvertakesSaysThatTheJobIsGone`.
