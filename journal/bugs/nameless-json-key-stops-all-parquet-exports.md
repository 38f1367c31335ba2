# One nameless JSON key stopped all Parquet exports

**Found by** an independent test of the clients.

**How it showed.** After one library loaded the key `""`, everyone's Parquet exports exited 1.

**Cause.** The library refuses a column without a name.

**Fix.** The column is named `_` in Parquet, which also serves records that are stored already.

**Test.** `ListColumnsTest.parquetTakesEveryNameThatALoadCanStore`.
