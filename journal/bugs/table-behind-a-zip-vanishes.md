# A table that was joined to a zip vanished

**Found by** a tester.

**How it showed.** After `cat a.zip b.csv`, a load had only the zip's records, and exited 0.

**Cause.** Text behind a zip was ignored, [since web servers append some](stricter-readers-refuse-sound-files.md).

**Fix.** Only zeros, white space and DOS's end mark may follow a zip.

**What failed.** [A page of HTML](new-checks-refuse-sound-input.md) was let through for a while. A tester then put a table between two pages, and it vanished. Any text can stand inside a page too, so the exception went.

**Test.** `ArchivesTest.onlyPaddingMayFollowAZip`.

**Cost.** A download with appended text must be cut or unpacked first.
