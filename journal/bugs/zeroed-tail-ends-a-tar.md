# A zeroed tail passed for the end of a tar

**Found by** an independent test of connectors.

**How it showed.** An unpacked tar had zeros from a header on. Its dump removed 140 of 2,000 records.

**Cause.** A block of zeros is the end marker, and any number of zeros could follow it.

**Fix.** Writers add no padding, or fill up to 10,240 bytes. Any other run is a flaw, which counts as a habit. A packed tar has a checksum, and is not judged.

**Test.** `HoledDumpsTest.aZeroedTailIsNoEndOfATar`.

**Cost.** A writer with another blocking is refused after a night on which its padding happened to look usual. The message names gzip as the way out.

**What is left.** Zeros within the last 11 KB give the very bytes of a whole archive with fewer files, like a dump that was cut between records.
