# A data set lost its fields when each of its sources was undone

**Found by** an independent test of release 0.4.0.

**How it showed.** After the first batch of each source was undone, a preview failed for unknown fields.

**Cause.** The last batch kept its fields only if no other entry was left, and the emptied sources were such entries.

**Fix.** It keeps them if no other entry has fields. Older log entries replay as before.

**Test.** `UndoTest.aDataSetKeepsItsFieldsWhenEverySourceIsEmptied`.
