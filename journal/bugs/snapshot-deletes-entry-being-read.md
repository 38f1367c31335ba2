# A voter stopped when a snapshot replaced the entry that it was reading

**Found by** the project's seeded test of Raft, in seed 2052 of 1,000.

**How it showed.** A recruit's Raft server stopped, as the file of the entry that it was applying was not on the disk. The test allows a recruit to stop, so it passed.

**Cause.** Ratis reads an entry that has left its cache without the log's lock. A snapshot that arrives meanwhile deletes the file, and Ratis takes any failed read for a broken disk. A lagging voter can meet this as a recruit does.

**Fix.** The patch ignores a failed read while a snapshot waits to be loaded, as that replaces the entry. Any other failed read still stops the server.

**Test.** `FollowerSnapshotTest.snapshotMayDeleteTheEntryThatIsBeingRead` holds the reader between the two lines. Without the change it fails with the seed's stack trace.
