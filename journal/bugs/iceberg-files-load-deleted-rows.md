# The folder `data` of an Iceberg table loaded deleted and old rows

**Found by** a tester, on an imitation of such a table.

**Cause.** Iceberg keeps its log beside that folder, so nothing inside it marks the table.

**Fix.** A Parquet file whose footer has the key `iceberg.schema` is refused. Not every writer sets that key.

**Test.** `ParquetReaderTest.aFileOfAnIcebergTableIsRefused`.

**Cost.** A single such file must be written again before it loads.
