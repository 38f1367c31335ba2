# Lost records or a lost index stopped `publish` for good

**Found by** an independent test of release 0.6.0.

**How it showed.** After all copies of one source were damaged and the source was loaded again, every `publish` exited 4.

**Cause.** `publish` read the last publication's records to find edits, and kept its search index unread.

**Fix.** `PublishFlow` can do with only the tables of ids. It then counts each record of a changed batch as edited. `Publisher` has the index's copies checked, and a lost index is made again.

The stand-in for a lost digest names its publication. With one stand-in for all, two losses and a revert would cancel out and hide an edit.

**Test.** `CatalogueChangesIT`.

**Cost.** Each `publish` has the holders read the last index and the job's entities once. This was not timed. After a loss, `edited` and `merged --since` may include unchanged records.
