# A failed JSON export ended inside a row

**Found by** an independent test of release 0.4.0. A test of the clients showed the same for CSV and a slow reader.

**How it showed.** After the node was killed, standard output ended in the middle of an id.

**Cause.** Only formats whose parts are joined passed through `RowMerger`, which holds back part of a row.

**Fix.** JSON passes through it too. A failed export also waits for the rows that another thread is writing.

**Test.** `ReadingClientTest.aJsonTableThatBreaksOffEndsAfterARow`.
