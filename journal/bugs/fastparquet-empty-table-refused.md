# An empty table from fastparquet is refused (open)

**Found by** an independent test of the clients and connectors.

**How it showed.** It ends in "wrong Thrift element type 0x0". Nothing is lost. pyarrow and DuckDB read it.

**Cause.** fastparquet writes an empty list without the type of its elements, and Hardwood checks that type.

**Fix.** None was tried. It needs a change in Hardwood, or a second parser of the footer.

**Test.** `ParquetReaderTest.anEmptyTableFromFastparquetLoads`, a known issue.
