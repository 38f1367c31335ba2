# A table that was joined to a zip vanished

**Found by** a tester.

**How it showed.** After `cat a.zip b.csv`, a load had only the zip's records, and exited 0.

**Cause.** Text behind a zip was ignored, [since web servers append some](stricter-readers-refuse-sound-files.md).

**Fix.** Only zeros, white space, DOS's end mark and [a whole page of HTML](new-checks-refuse-sound-input.md) may follow a zip.

**Test.** `ArchivesTest.onlyPaddingOrAWebPageMayFollowAZip`.

**Cost.** A download with other appended text must be cut or unpacked first.
