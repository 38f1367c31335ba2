# A packed dump that ended inside a row removed records

**Found by** an independent test of archives.

**How it showed.** A killed `pbzip2` left a sound file whose last row was cut. The dump removed 11,154 of 300,000 records with exit 0, while the same bytes unpacked were refused. So did `export | gzip` whose export died.

**Cause.** We took packing for proof of a whole file. It proves only that the packer ended a stream.

**Fix.** In a packed file or an archive, an open end is a flaw of the kind that a writer can have as a habit. It is damage unless the source's last dump had it too.

**Test.** `DamagedDumpsTest.packingExcusesAnOpenEndOnlyAsTheWritersHabit`.

**Not chosen.** Treating it as in a plain file would stop every withdrawal of a writer that never ends its last line. For such a writer a cut still cannot be seen, like [one between records](dump-cut-between-records.md).

**Cost.** Such a writer's first dump after the upgrade needs `--usual-flaws`, if it withdraws records.
