# A damaged dump counted as another once it was packed

**Found by** a reading of the code.

**How it showed.** A damaged dump held a record. The same file, sent again with gzip, removed it.

**Cause.** A dump with other bytes confirms a withdrawal, and the checksum was that of the upload. gzip even puts the time into each file.

**Fix.** `DumpGaps` sums the checksums of the files' unpacked bytes, in archives too.

**Test.** `HeldRecordsTest.packingADamagedDumpDoesNotMakeItAnother`.

**Cost.** One more CRC-32C over the input.
