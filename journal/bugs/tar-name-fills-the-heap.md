# A tar.gz of 63 KB filled a node's heap

**Found by** an independent test of release 0.4.0.

**How it showed.** A GNU long name of 62 MiB gave `OutOfMemoryError`.

**Cause.** The library gathers a header on the heap, without a bound. So does its gzip reader, for a name or a comment.

**Fix.** `HeaderLimit` fails the read once a header passes 1 MiB, and paths end at 4,096 characters. Each tar entry gets
a new reader, so global PAX headers cannot pile up. A tar's files no longer count a second time against the limit on
unpacked size.

**Test.** `ArchivesTest.aHugeNameIsRefusedBeforeItIsRead` and `aPackedTarCountsOnceAgainstItsLimit`.

**What failed.** The test first let the library write the long name, which takes time in the square of its length and
never ended.
