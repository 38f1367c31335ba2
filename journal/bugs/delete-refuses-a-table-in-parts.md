# `delete` refused a table in several parts

**Found by** an independent test of the clients.

**How it showed.** A folder that Spark had written, and that `load` reads, got "a deletion takes one file".

**Cause.** The route took one file.

**Fix.** It reads all files of the request into one batch.

**Test.** `BatchCountsTest.aDeletionReadsEveryPartOfATable`, which needs the new signature and so was not seen to fail.
