# Two binary ids of Parquet became one

**Found by** an independent test of connectors.

**How it showed.** The bytes `00 41` and the text `0041` got one id, so one record replaced the other.

**Cause.** Each binary value is taken as text if it can be, and else spelled in hexadecimal.

**Fix.** A row group is refused if its id column has both kinds at one length. Columns of a fixed length never do.

**Test.** `ParquetReaderTest.twoBinaryIdsNeverBecomeOne`.

**Cost.** Such a file is refused even if no two of its ids are equal.

**What I rejected.** Another spelling would change the ids that are stored. So in different row groups or files, the two are still one id, which is a known issue (`norDoThoseOfTwoRowGroups`).
