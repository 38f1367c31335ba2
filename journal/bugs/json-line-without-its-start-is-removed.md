# A JSON line that had lost its start and its id removed the stored record

**Found by** an independent test of the changes to the readers.

**How it showed.** With `--replace --rejects`, it passed for a line of a log.

**Cause.** The fix for such lines asked only for a first brace or the id's key.

**Fix.** A line with a member that ends an object which it did not start has a hidden id, unless the reject before it is its start.

**Test.** `RejectIdsTest.aShiftedDirectoryOrALostStartDoesNotPassForAMissingId`.
