# The test of Raft's faults met a renamed segment

**Found by** a full run of the tests, once: `RaftFaultsIT`, seed 0.

**How it showed.** The check of a running replica failed with `NoSuchFileException` for its open segment.

**Cause.** The test reads the files of running logs, which may be renamed between the listing and the reading. `StoredLog` used to call that damage, and the test then read again or skipped the comparison. Since failed reads are no longer taken for damage, it throws.

**Fix.** `ReplicaGroup.stored` reads again, up to ten times, if a listed file is gone. Any other failure still fails the test, and no comparison is skipped for it. The seeds, faults and limits are the same.
