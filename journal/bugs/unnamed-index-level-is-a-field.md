# An unnamed index level before a named one became a field

**Found by** an independent test of the fixes to the Python client.

**How it showed.** A frame after `set_index('id', append=True)` was stored with the field `__index_level_0__`.

**Cause.** The reader dropped unnamed levels only from the end of the columns.

**Fix.** It skips them anywhere. At first one of a nested type, such as intervals, was dropped only at the end, as the reader counted the skipped columns itself. Each field now takes its column's number from the schema.

**Test.** `ParquetReaderTest.anUnnamedIndexLevelBeforeANamedOneIsNoField`.

The first attempt forgot the reader of plain columns, which then took the row labels for ids. The find's script, which looked only at the column names, passed; the test did not. Such files now skip that reader.
