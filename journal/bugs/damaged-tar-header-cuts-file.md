# A damaged tar header cut a file short

**Found by** an independent test of the clients.

**How it showed.** A wrong bit in a size lost the file's last records, with exit 0.

**Cause.** The library only notes whether a header's checksum fits.

**Fix.** `Archives` refuses the archive unless it does.

**Test.** `ArchivesTest.aWrongBitInADirectoryOrHeaderLosesNoFile`.
