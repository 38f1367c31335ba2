# A zip with a damaged directory loaded only its first files

**Found by** an independent test of the clients.

**How it showed.** One wrong bit gave 50 of 1,000 records, with exit 0.

**Cause.** The library took the first entry with a wrong signature for the directory's end.

**Fix.** `ZipDirectory` requires the entries to fill the directory, to have the stated count, and each to have the name
in its local header. A damaged name could otherwise hide a file.

**Test.** `ArchivesTest.aWrongBitInADirectoryOrHeaderLosesNoFile`.
