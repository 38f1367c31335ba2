# An empty table from fastparquet was refused

**Found by** an independent test of the clients and connectors.

**How it showed.** It ended in "wrong Thrift element type 0x0". Nothing was lost. pyarrow and DuckDB read it.

**Cause.** fastparquet writes an empty list without the type of its elements, and Hardwood checks that type.

**Fix.** If the footer counts no rows, Hardwood's own Thrift reader finds that list, and Hardwood gets a copy of the footer in which it has its type.

**Test.** `ParquetReaderTest.anEmptyTableFromFastparquetLoads`.
