# A node stayed down after its disk was repaired

**Found by** an independent test of the operator's tools.

**How it showed.** A node that started on a read-only disk exited 2, after which systemd does not restart it. And a non-empty `lost+found` on a scratch disk ended every start.

**Cause.** Any error in opening the folder counted as bad input. The start deleted every entry of `scratch/` as if it were a file.

**Fix.** A read-only, failing or full disk gives exit 3. The start deletes only files.

**Test.** `DataFolderTest.aFailingDiskIsWorthAnotherStartButAWrongPathIsNot`, `PartitionSpaceTest`.

**Cost.** None.
