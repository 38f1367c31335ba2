# A byte too many in a MARC directory removed the stored record

**Found by** an independent test of the changes to the readers.

**How it showed.** With `--replace --rejects`, the record was rejected as having no id, and left the holding.

**Cause.** The repair accepted a directory whose tags had shifted, so the record seemed to lack its 001.

**Fix.** A directory of no whole number of entries that lacks the id's field is damage. The id is then salvaged, or counts as hidden.

**Test.** `RejectIdsTest.aShiftedDirectoryOrALostStartDoesNotPassForAMissingId`.
