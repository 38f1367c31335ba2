# Folders and archives left out `_other.txt` and `bibs.md` in silence

**Found by** an independent reading of the readers.

**How it showed.** With `--format csv`, neither file was loaded or named.

**Cause.** Any name with a leading underscore and no known extension counted as a marker, and any `.md` file as a note.

**Fix.** Only markers in capitals, those of Spark and Hadoop, and the usual notes are left out.

**Test.** `ArchivesTest.onlyKnownMarkersAndNotesAreLeftOut`.

**Cost.** Another such file is now read, or refuses its batch.
