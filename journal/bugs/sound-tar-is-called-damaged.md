# A sound incremental tar was called damaged

**Found by** an independent test of archives.

**How it showed.** An archive by `tar -g` was refused for a wrong checksum, and the label of `tar -V` was taken for a file.

**Cause.** GNU tar has entries of its own. A folder's listing has content, which was read as the next header.

**Fix.** A label is skipped. A listing, or a file that goes on from another volume, is refused with that cause. Skipping listings would have let a later level, which has only the changed files, replace a whole source.

**Test.** `ArchiveEntriesTest.aTarThatMayBeOnlyAPartIsRefusedAsSuch` and `aTarsLabelIsNoFile`.

A test of the fix found that the posix format has the listing in a header, `GNU.dumpdir`. A later level then loaded and removed the unchanged file's records, as in 0.6.0. It is refused too (`anIncrementalTarIsRefusedInThePosixFormatToo`).
