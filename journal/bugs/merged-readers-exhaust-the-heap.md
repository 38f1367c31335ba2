# Readers of a large merged record exhausted the heap

**Found by** an independent test of the heap.

**How it showed.** Four of seven readers of an entity with 24 MB of ids got 500.

**Cause.** Each held the page twice, and `CsvRowWriter` copied the list several times more, under a fixed share.

**Fix.** `MergedPages` announces each page by the size in its frame. A list is written in pieces of 64 KiB.

**Test.** `ListColumnsTest` and `OversizeAccountTest`.

**Cost.** Readers of a record of many megabytes take turns.
