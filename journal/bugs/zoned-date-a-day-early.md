# A zoned date in Parquet loaded as the day before

**Found by** an independent test of tables from pandas.

**How it showed.** Midnight in Berlin became `1987-03-08T23:00:00Z`, while the same frame as CSV gave 9 March.

**Cause.** Every instant was printed in UTC, as the column's zone stands only in the Arrow schema.

**Fix.** An instant is printed in its column's zone, and midnight there as a date.

**Test.** `ParquetReaderTest.pandasPeriodsAndZonedTimesKeepTheirDay`.

**Cost.** One instant in two zones now has two texts, as it has in CSV.

**Still open.** A partition folder names such a date in UTC (`ParquetReaderTest.aZonedDateKeepsItsDayAsAPartition`). Before 1970, Java's rules for some zones, such as Oslo, also differ from Debian's.
