# A Parquet file with many row groups ended a node

**Found by** an independent test of the clients.

**How it showed.** A valid file with a footer of 22 MiB ended a `512m` node.

**Cause.** The footer was decoded whole, and nothing was reserved for it.

**Fix.** `ParquetFile` announces twelve times the footer's length first. That factor is an estimate.

**Test.** `AnnouncedMemoryTest.parquetAnnouncesItsColumnsAndItsFooter`.

**Cost.** A `512m` node refuses a footer of over 10 MiB, and names the limit.
