# Of two zip files joined with `cat`, only the last was read

**Found by** an independent test of release 0.4.0.

**How it showed.** 100 of 200 records loaded, with exit 0.

**Cause.** Commons Compress takes all bytes before the last archive for a preamble.

**Fix.** `ZipDirectory` walks the directory itself, and requires it to lie where the end record says, with only padding
after that. This also refuses a whole zip that is followed by a cut one.

**Test.** `ArchivesTest.joinedZipsAreRefused`, with and without ZIP64.

**Options.** Checks around the library's `ZipFile` would have needed the end records parsed anyway, and it keeps every
entry on the heap. The JDK's reader refuses Deflate64 and bzip2.

**Cost.** Entries packed by the methods of PKZIP 1 (shrink and implode) are refused with the advice to unpack first.
Names are read as UTF-8, without Info-ZIP's extra field for them.
