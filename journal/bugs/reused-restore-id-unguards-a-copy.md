# A restore under the cluster's own id let a copy start anywhere

**Found by** an independent reading of [the guard against copies](drill-without-a-restore-drops-the-original.md).

**How it showed.** In a test, `cluster restore --id` ran on a copy of a restored cluster, with the id that this cluster already had. The copy then started with other seeds, still as part of its original.

**Cause.** The command deleted the folder's note of its place also where it changed nothing, so that a repeat would finish a restore that was cut off.

**Fix.** The note has the id under which the folder ran, and stays if that is still the folder's id.

**Test.** `FolderPlaceTest.aRestoreUnderItsOwnIdLeavesACopyACopy`.

**Cost.** A field in format 7.
