# An index of evenly spaced ids was lost

**Found by** an independent test of tables from pandas.

**How it showed.** A frame with the ids 101, 102 and 103 as its index was refused, and one with 101, 102 and 104 loaded.

**Cause.** A range is stored only in the pandas metadata.

**Fix.** The Parquet reader gives a named range as a field, if its length is the file's number of rows.

**Test.** `ParquetReaderTest.aPandasIndexIsAFieldOnlyIfItHasAName`.

**The fix caused a loss,** which an independent test of it found. A cluster reads a large file in pieces, and each piece began the range anew, so ids repeated. Such a file is now read in sequence (`PiecesTest.parquetWithARangeOfIds`).

The same test showed that Arrow keeps the range when it sorts the rows. The Python client now drops the metadata of an Arrow table. A file that was written after such a sorting cannot be told from a sound one, and loads as pandas reads it.

**Cost.** One node reads such a file, row by row.
