# A zip left out a file with a Japanese name

**Found by** an independent test of archives.

**How it showed.** A dump had `図書.csv` and `雑誌一覧表.csv`, named in Shift JIS. `load --replace` exited 0, read only the first, and removed the second's 50 records.

**Cause.** Some Windows programs put backslashes between folders, so every byte 0x5C became a slash. It is also the second byte of 表, which left a hidden file `.csv`.

**Fix.** In a name that is not UTF-8, 0x5C after a byte beyond ASCII is part of the name. A zip does not state its code page, and this reading can only make a hidden file count.

**Test.** `ArchivesTest.aNameInACodePageHidesNoFile`.
