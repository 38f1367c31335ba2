# A folder counts as whole although files of records are left out (open)

**Found by** a reading of the code by an independent test of connectors.

**How it shows.** Records in a file named `_NEW` are skipped, as is a file that rsync is still receiving. A dump would remove them.

**Cause.** Any name of `_` and capitals is a marker, and any hidden file is ignored.

**What failed.** I read unusual markers unless they were blank, and refused hidden names of rsync's form. An independent test showed that both refuse ordinary input: a `_VERSION` that holds a time, and a Mac's `._books.csv.sha256`. Both were guesses from a name, and I took them back. Files that rsync has not begun leave no trace anyway, like the rest of a cut dump.

**Test.** `ArchivesTest.recordsAreNoMarkerWhateverTheirName` and `rsyncsUnfinishedFolderIsRefused` are known issues, and `markersAndHiddenFilesAreLeftOutWhateverTheyHold` guards the ordinary cases.
