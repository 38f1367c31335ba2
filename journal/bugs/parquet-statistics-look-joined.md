# A Parquet file that held small Parquet files in a column was refused as joined

**Found by** an independent test of the Parquet reader.

**How it showed.** A valid file by pyarrow was refused, and no option loaded it.

**Cause.** A regression. The [search for a joint](joined-parquet-loses-records.md) covered the footer and the page indexes, which quote a column's least and greatest value.

**Fix.** The search stops at the footer. There is none if an offset index ends right there: in joined files, the footer's offsets fall short by the earlier files' length.

**Test.** `ParquetReaderTest.statisticsThatSpellAJointAreNone`, which failed before. It also joins each of its files to itself.

**Cost.** None.
