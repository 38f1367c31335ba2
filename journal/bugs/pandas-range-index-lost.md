# An index of evenly spaced ids was lost

**Found by** an independent test of tables from pandas.

**How it showed.** A frame with the ids 101, 102 and 103 as its index was refused, and one with 101, 102 and 104 loaded.

**Cause.** A range is stored only in the pandas metadata.

**Fix.** The Parquet reader gives a named range as a field, if its length is the file's number of rows.

**Test.** `ParquetReaderTest.aPandasIndexIsAFieldOnlyIfItHasAName`.

**Cost.** Such a file is read row by row, which is slower.
