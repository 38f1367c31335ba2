# A folder counted as whole although files of records were left out

**Found by** a reading of the code by an independent test of connectors.

**How it showed.** Records in a file named `_NEW` were skipped, as was a file that rsync was still receiving. A dump would remove them.

**Cause.** Any name of `_` and capitals was a marker, and any hidden file was ignored.

**Fix.** Beyond the usual names, a marker must be blank. A file that exists only under rsync's temporary name refuses its folder.

**Test.** `ArchivesTest.recordsAreNoMarkerWhateverTheirName` and `anUnfinishedWriteIsRefused`.

**Cost.** An unusual marker with content is now read, and refused. Files that rsync has not begun still leave no trace.
