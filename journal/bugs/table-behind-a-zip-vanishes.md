# A table that was joined to a zip vanished

**Found by** a tester.

**How it showed.** After `cat a.zip b.csv`, a load had only the zip's records, and exited 0.

**Cause.** Text behind a zip was ignored, [since web servers append some](stricter-readers-refuse-sound-files.md).

**Fix.** Only zeros, white space and DOS's end mark may follow a zip. No test of the text could tell a web page from MARCXML or a list of ids.

**Test.** `ArchivesTest.onlyPaddingMayFollowAZip`.

**Cost.** A download with an appended page must be cut or unpacked first.
