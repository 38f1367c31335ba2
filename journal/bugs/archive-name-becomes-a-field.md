# An archive's own name became a field

**Found by** an independent test of archives.

**How it showed.** `year=2004.zip` stored the year `2004.zip`.

**Cause.** A member's path starts with the archive's name, which then looks like a folder.

**Fix.** A `=` in the archive's name is escaped in its members' paths.

**Test.** `ArchiveEntriesTest.anArchivesOwnNameIsNoPartition`.
