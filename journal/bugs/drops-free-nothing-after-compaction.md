# On disks that filled just after a compaction, no drop freed anything

**Found by** an independent test of the storage layer on small disks.

**How it showed.** Another program filled the disks between a compaction and its checkpoint. `drop dataset` exited 0, and 30 s later no byte was free.

**Cause.** All garbage waited for that checkpoint, and the checkpoint waited for room.

**Fix.** A compaction notes the names of the files that it frees, and only those wait. A drop then makes the room for the checkpoint.

**Test.** `CompactedFilesTest`. It needs the new interface, so it was not seen failing.

**Cost.** A field in format 5, which is absent once the checkpoint is taken. A snapshot from before it, taken between a compaction and its checkpoint, still keeps all garbage until then.

Freeing the compacted files on full disks, as [replaced ones are](dropped-job-frees-nothing-on-full-disks.md), was rejected: a recovery from an older log would lack them.
