# A crafted id replaced a record whose index had no checks yet

**Found by** a reading of the journal.

**How it showed.** Between an upgrade from before 0.5.0 and the first compaction, an id with an older record's hash replaced or deleted that record.

**Cause.** An entry of an old index stands for every id with its hash.

**Fix.** While such a batch is current, a load reads the ids of the rows that it would end there, and is refused if one is not its own.

**Test.** `UncheckedRowsTest`. It replaces a known issue in `OlderIndexesTest`, whose batches bypass the checks of a load.

**Cost.** One more merge of indexes for each old batch, until compaction has rewritten it. If the old files cannot be read, the load goes on unchecked, since it may be their repair.
