# A packed dump that ended inside a row removed records

**Found by** an independent test of archives.

**How it showed.** A killed `pbzip2` left a sound file whose last row was cut. The dump removed 11,154 of 300,000 records with exit 0, while the same bytes unpacked were refused. So did `export | gzip` whose export died.

**Cause.** We took packing for proof of a whole file. It proves only that the packer ended a stream.

**Fix.** In a packed file or an archive, an open end is a flaw. It is damage unless the source's last dump had as many, or both dumps have one in every file.

**Test.** `DamagedDumpsTest.packingExcusesAnOpenEndOnlyAsTheWritersHabit`.

**What failed.** At first any open end made a habit of the whole dump. A test of the fix then had a small hand-made file excuse a cut in the export beside it (`oneFilesOpenEndExcusesNoOthers`).

**Still open.** A dump that is cut among new records lacks nothing and loads. It has the same bytes as a whole dump of a writer without line ends, and so excuses the next night's cut (`aCutAmongNewRecordsIsNoHabit`, expected to fail).

**Not chosen.** Treating it as in a plain file would stop every withdrawal of a writer that never ends its last line. For such a writer a cut still cannot be seen, like [one between records](dump-cut-between-records.md).

**Cost.** Such a writer's first dump after the upgrade needs `--usual-flaws`, if it withdraws records.
