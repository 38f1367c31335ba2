# Without free inodes, a job waited for ever and no leader could be elected

An independent test of the core used up the inodes of all disks.

**Cause.** Only a lack of bytes counted as a full disk. So the job retried without a limit, and the voters' ballast was never released for a vote's temporary file.

**Fix.** The store reports any lack of space or quota as a full disk. Each voter keeps 24 empty files, and deletes them when it cannot create one more, or starts a new log.

**Tests.** `FileStoreTest.disksThatHaveFreeBytesButTakeNoFileAreFull`, `SpareInodesTest`.

**Cost.** A voter creates and deletes an empty file once a second. Other writers can take the freed inodes, as they can freed bytes.
