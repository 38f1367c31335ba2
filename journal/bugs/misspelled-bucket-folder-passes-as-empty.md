# `sync` took a misspelled folder of a bucket for an empty one

**Found by** a reading of [an earlier fix](empty-bucket-folder-stops-a-source.md).

**How it showed.** A feed with such a folder had nothing due, so its changes or deletions never came.

**Cause.** A bucket keeps no trace of a folder without objects.

**Fix.** A source's marks keep the address of each folder from which a file was loaded. A folder without objects is refused unless it has that address.

**Test.** `BucketFilesTest.aFeedTellsAnEmptiedFolderFromAMisspelledOne`.

**Cost.** A folder that has never had a file needs an object such as `.keep`.
