# A refused batch took effect under its key after 50,000 other refusals

**Found by** an independent test of release 0.5.0's first fixes.

**How it showed.** A dump that `--max-shrink` had refused was sent again much later, and replaced a newer one.

**Cause.** The hashes of forgotten refusals were stored, but only those of jobs were read.

**Fix.** `DatasetTable.checkKey` reads them too.

**Test.** `KeysTest.aRefusalOlderThanTheRememberedOnesStands`.
