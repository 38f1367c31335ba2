# Spark's intervals in Parquet loaded as bare integers

**Found by** an independent test of the clients and connectors.

**How it showed.** An hour and a half was 5400000000, though the manual promises ISO 8601.

**Cause.** Spark keeps the type only in a schema of its own in the file's metadata.

**Fix.** `SparkIntervals` reads that schema, as `ArrowDurations` does Arrow's.

**Test.** `ParquetReaderTest.sparksIntervalsBecomeText`. Its file is from pyarrow, with such a schema added; no file from Spark itself was tried.
