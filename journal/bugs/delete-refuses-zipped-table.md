# `delete` refused `ids.csv.zip`

**Found by** an independent test of the readers.

**How it showed.** Exit 2 without `--format`, although a table with the column `id` may be packed.

**Cause.** The header was sought in the archive's own bytes.

**Fix.** An archive that is named as a table is read as `load` reads it.

**Test.** `DeletionFilesTest.aTableMayBeZipped`.
