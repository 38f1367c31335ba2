# Dumps that were crafted to have one CRC32C counted as the same

**Found by** an independent test of loads and undo.

**How it showed.** A dump had other records than the one before, but as many rows and its CRC32C. `undo` went back past both, so a confirmed dump was gone.
Under the first one's key, the second got the first receipt and was not saved. By chance that happens once in four billion.

**Cause.** That checksum alone told a repeat, and 48 chosen letters give a file any CRC.

**Fix.** Half of the content's SHA-256 is kept beside it, in the receipt and with the dump, and both must agree. The checksum stays for the receipts of older releases, which have nothing else.

**Tests.** `DatasetsTest.dumpsWithOneChecksumAreUndoneOneByOne` and `aKeyIsRefusedWithAFileThatHasItsChecksum`. Both fail with an empty digest.

**Cost.** A field in format 5, of 30 bytes a receipt. The thread that reads an upload hashes it, which ran at 1.1 GB/s with SHA instructions and so bounds one load.
On four cores of a crowded machine, a load of 432 MB took 3.2 s for 3.5 before, as medians of five. Loads on many cores were not timed.
