# A data frame's row labels were stored as a field

**Found by** an independent test of tables from pandas.

**How it showed.** A filtered frame gained the field `__index_level_0__`, so a record's content depended on its place.

**Cause.** Arrow makes a column of any index that is not a range.

**Fix.** The Parquet reader leaves out the unnamed levels that the pandas metadata lists, unless `--id` names one. That covers files and the Python client alike.

**Test.** `ParquetReaderTest.aPandasIndexIsAFieldOnlyIfItHasAName`.
