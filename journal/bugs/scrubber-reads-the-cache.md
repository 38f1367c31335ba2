# The scrubber read the page cache, and passed over corrupt inodes

Both came from a review of the code and the docs. A cached copy hid damage on the disk for as long as it stayed cached. A copy whose inode
cannot be read was taken for one that had just been deleted, because `Files.exists` is false on any error, and the audit still saw its name.

**Fix.** Every whole check of a copy reads with direct I/O: scrubbing, repairs, `verify`, and the witnesses of a trim. Were it the scrubber alone,
the repair would find the cached copy good. A file system without direct I/O is read as before. A copy is passed over only if it is surely gone.

Dropping the file from the cache first was rejected, as it would take the input away from running jobs.

**Tests.** `FailingDiskTest`: one counts the bytes that the process reads from disks, and one puts a link to itself in place of a copy.

**Cost.** The scrubber's 8 MiB a second, and the copies that `verify` checks, now always come from the disk.
Damage that nobody has read yet is still not in `under_replicated`: only reading can find it.
