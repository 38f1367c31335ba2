# Records in a file that was named like a marker were left out

**Found by** a tester.

**How it showed.** A folder's table `_NEW` or `license` was skipped without a word, so a dump removed its records.

**Cause.** The name alone decided.

**Fix.** `SideFiles` lets the name decide only for hidden files, checksums, PDFs and the markers that tools really write. A file with another such name is refused if its start reads as records. Folders, archives and `sync` all ask it.

**Test.** `ArchivesTest.recordsUnderTheNameOfANoteAreRefused` and `notesAndRealMarkersAreLeftOut`; `FeedFilesTest.notesAreLeftOutAsInALoad`.

**Cost.** The first 512 bytes of each note are read. A note that is mostly a table, and an unknown marker with JSON or several lines, must be moved away.
