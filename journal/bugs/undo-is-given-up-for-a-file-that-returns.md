# A dump gives up its undo for a file that comes back

**Found by** a tester of [the fix for backups after a loss](no-backup-after-a-repaired-loss.md). It is still open.

**How it showed.** The only copy of a replaced dump's file was moved away, the source sent its latest dump again, and the file was put back. `undo` exited 2, and the node deleted the file. Without that fix, the undo worked.

**Cause.** A file that no node holds looks the same whether it is lost or its disks are not mounted. A nightly load does not say which it is.

**Why it is open.** It takes all copies of a file to be away, and no live record is lost. Without the rule, a quiet source fails every backup for good.

| option | what stands in the way |
| --- | --- |
| Only a dump with other bytes gives its undo up | A quiet source sends none. |
| Only a file that has long been missing counts | Backups fail until then, and the disk may still come later. |
| The cluster keeps the undo, and only a backup leaves it out | This loses nothing, but the leader needs a second, changed copy of its state, and the cluster never counts as healed. It was not built. |

**Test.** `LostUndoTest.anUndoWorksOnceItsFileIsBack`, a known issue.
