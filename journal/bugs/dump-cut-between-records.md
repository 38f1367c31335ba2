# A plain dump that is cut between records looks whole (open)

**Found by** a reading of the documents and the code of release 0.4.0.

**How it shows.** `--replace` with such a dump exits 0, and removes the missing records if they are within `--max-shrink`.

**What the bytes show.** A table that is cut in its last column has no last line end. Some programs write whole files so, although
none of the five real CSV files at hand is one. Such a file may now remove only 10 records, which bounds the loss and lets a hand-made
file pass. A packed file, or one that ends in a closing quote, is not held to that. The cost: who exports without a last line end must add it, or gzip.
`StagedBatch` has one more member. `BatchCountsTest.aDumpThatMayBeCutInItsLastColumnRemovesOnlyAFewRecords` shows it.

**Why the rest cannot be fixed.** A file that is cut after a line end or a record terminator is byte for byte the dump of a library that
withdrew those records, under the same options and on the same holding. One of the two must load. Refusing a dump that lacks the
holding's last ids would not help: dumps come in any order, and the newest records can be withdrawn too. A gzipped dump is
checked, and `undo` survives a second run.

**Test.** `AmbiguousInputsTest.aCutDumpRemovesNothing`, a known issue.
