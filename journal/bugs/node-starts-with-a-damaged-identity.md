# A node started with a damaged `identity`

**Found by** a tester of release 0.7.0.

**How it showed.** After one flipped bit in the cluster's id, a lone node led another cluster, and all commands failed.

**Cause.** The file had no checksum, and only its beginning had to match a pattern.

**Fix.** `StateFile` ends `identity`, `place`, `ancestry`, `seen` and `confirmed` with a CRC32C. A damaged `identity` is refused. The others count as absent, as after a wipe. An `identity` of an earlier format must match its pattern to the end, and gets its checksum when the folder passes to format 8.

**Test.** `DataFolderTest.everyFlippedBitAndEveryCutInTheIdentityIsRefused`, `FolderPlaceTest.aDamagedNoteIsNotTakenForAnotherPlace`.

**Cost.** 15 bytes in each file. A digit that flipped before the upgrade stays unnoticed.
