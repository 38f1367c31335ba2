# Parquet with a row for each item blocks withdrawals (kept so)

**Found by** a reading of the fixes for dumps by an independent test.

**How it shows.** Each new record with eight items is a new flaw, since the habit of a run names its id.

**What failed.** I made all runs one habit, except those of 0, of -1 and of a dictionary's first entry. An independent test then lost 721 of 10,000 records: zeros in delta-coded ids repeat whichever id came before them. Such a file equals one with a record of many items, so I took the change back.

**Test.** `ParquetReaderTest.aRunOfOneIdExcusesNoRunOfAnother`.

**Cost.** Such a source must send one row for each record, which loses nothing, as only the last is kept.
