# A file on only new members counted as lost

**Found by** an independent test of the core, by reading.

**How it showed.** Only in the test: "every copy is lost or damaged", which fails a job for good.

**Cause.** The reader left out each holder that its view of the members lacked. That view can be a heartbeat old.

**Fix.** It keeps the holders that the file table lists, as the table forgets those that have left.

**Test.** `FileStoreTest.aFileIsNotLostWhileItsHoldersAreTooNewForTheReadersView`.
