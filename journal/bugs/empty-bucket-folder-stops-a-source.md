# A bucket's empty folder stopped its source in `sync`

**Found by** a tester of `sync`.

**How it showed.** Once the old lists of deletions had been moved away, as the manual advises, the source failed with "no such file".

**Cause.** A bucket keeps no trace of a folder without objects.

**Fix.** In `BucketFiles`, a URL that ends in a slash is a folder, even if it has no objects.

**Test.** `BucketFilesTest.aFolderWithoutObjectsIsEmpty`.

**Cost.** `sync` then [took a misspelled folder for an empty one](misspelled-bucket-folder-passes-as-empty.md).
