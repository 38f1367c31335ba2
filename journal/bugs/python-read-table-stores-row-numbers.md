# An Arrow table's row labels became a field, and its named index was dropped

**Found by** an independent test of the clients.

**How it showed.** `load(pq.read_table(file))` stored other fields than the command did.

**Cause.** The fix for [sorted ranges](pandas-range-index-lost.md) dropped all of the table's metadata.

**Fix.** The client passes on which columns are an index. It refuses a named range, since it cannot tell whether the rows were sorted. Batch readers follow the same rule.

**Test.** `python/tests/test_client.py`.

**Cost.** For a named range, the caller must say `to_pandas()` or drop the metadata.
