# A zip left out a file with a Japanese name

**Found by** an independent test of archives.

**How it showed.** A dump had `図書.csv` and `雑誌一覧表.csv`, named in Shift JIS. `load --replace` exited 0, read only the first, and removed the second's 50 records.

**Cause.** Some Windows programs put backslashes between folders, so every byte 0x5C became a slash. It is also the second byte of 表, which left a hidden file `.csv`.

**Fix.** A zip does not state its code page, so 0x5C after a byte beyond ASCII has two readings. They matter before a dot. If only an extension follows, the byte ends a letter. Otherwise the zip is refused with that cause.

**Test.** `ArchiveEntriesTest.aNameInACodePageHidesNoFile`.

**What failed.** We first took every such byte for part of a letter, and thought that harmless. A test of the fix put true backslashes after a Cyrillic folder: `_temporary` went unseen, and a hidden folder's stale records replaced the new ones.
