# A snapshot that did not fit closed the Raft server, and kept its room

**Found by** a test that was written after the code.

**How it showed.** Only in the test: a write that failed amid the state threw an unchecked exception. Ratis carries on after an `IOException` from a snapshot, and closes its server on any other. The partial file also stayed, under a new name for each try, so that a full disk could lose all room that a `drop` had made.

**Cause.** Since snapshots are streamed, Jackson meets the failure, and wraps it in a `DatabindException`. Only its `JacksonIOException` was caught. `SyncedFiles.write` removed a partial file only at the next write of the same name.

**Fix.** Every failure to write a snapshot is an `IOException`. A failed write removes its partial file.

**Test.** `RaftSnapshotTest`, `SyncedFilesTest`.
