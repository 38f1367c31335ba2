# A zeroed tail passed for the end of a tar

**Found by** an independent test of connectors.

**How it showed.** An unpacked tar had zeros from a header on. Its dump removed 140 of 2,000 records.

**Cause.** A block of zeros is the end marker, and any number of zeros could follow it.

**Fix.** Writers add no padding, or fill up to 10,240 bytes. Any other run is damage, which no earlier dump excuses. A packed tar has a checksum, and is not judged.

**Test.** `HoledDumpsTest.aZeroedTailIsNoEndOfATar` and `aTarsLargeBlocksExcuseNoZeroedTail`.

**Cost.** A dump from `tar -b 40` often has the very bytes of a default archive with a zeroed tail. It removes nothing until it is packed, or written without `-b`.

**What failed.** I first made such a run a habit. An independent test showed that 16 KB of sound padding then excused 180 KB of zeros, and that one night's usual padding still lost the habit.

**What is left.** Zeros within the last 11 KB give the very bytes of a whole archive with fewer files, like a dump that was cut between records.
