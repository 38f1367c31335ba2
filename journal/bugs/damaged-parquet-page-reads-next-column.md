# A damaged Parquet page made a column take the next one's values

**Found by** an independent test of the clients.

**How it showed.** With one wrong bit in a page's type, titles were stored as ids, with exit 0.

**Cause.** A chunk was read until it had its count of values, and could see the whole rest of the file.

**Fix.** A chunk ends where the next begins. Its stated size is not used, as old writers understate it.

**Test.** `DamageTest.aParquetPageOfAWrongTypeNeverTakesAnotherColumnsValues`.
