# A plain dump that is cut between records looks whole (open)

**Found by** a reading of the documents and the code of release 0.4.0.

**How it shows.** `--replace` with such a dump exits 0, and removes the missing records if they are within `--max-shrink`.

**Why no fix is possible.** The file is byte for byte the dump of a library that withdrew those records. A CSV file cut in its last column is likewise a valid
file without a final line end, which many programs write. Refusing either would refuse ordinary nights. A gzipped dump is checked, and `undo` now survives a second run.

**Also left.** A rejected record leaves the holding, as its id often cannot be read. It counts towards `--max-shrink`, and is listed.

**Test.** `BatchCountsTest.aDumpThatLacksItsLastRecordsRemovesNothing`, a known issue.
