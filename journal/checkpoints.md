# Garbage waits for a checkpoint

## Problem

`cluster recover` may start from an old log. [Compaction](compaction.md) had meanwhile deleted files that this log confirms, and the log knew nothing of the merged ones.
`RecoveryIT` shows it: without the fix, the next job fails with "every copy of file" gone.

## Options

| option | verdict |
| --- | --- |
| Delete later | A backup or a former voter's log can be of any age. |
| Delete once all voters have the entry | It does not help those logs either, and one dead voter would stop all deleting. |
| Describe batches in the merged files, and rebuild the data set from the disks | A second way to build the state, with undo and packs. |
| Copy the state just before the compaction takes effect, and finish it after a recovery | It needs no gate. But a job that starts in between changes which files are kept, and the recovered state would pick the deleted ones. |
| Copy the state afterwards, and delete no garbage until then | Chosen. The others were not built. |

The copy goes to as many nodes as a file does, and to ones that do not vote where there are enough. So it is lost only by a loss that could take the merged files too.
Holders stay holders, since a recovery finds them through the members that the old log names. Only a forced recovery looks for one.

A copy counts as newer by its generation and then its number of compactions. That needs no position in the log, and a copy from a history that an earlier recovery gave up is never used.

## Costs

The leader encodes its state once for each compaction, under the state's lock. We did not time that on a large cluster. A checkpoint may use the disk's reserve.
If another program fills the disks in the moment between a compaction and its checkpoint, garbage stays until there is room.

What a user dropped after the log's end is still gone. Replaced batches [wait too](bugs/recover-loses-replaced-batches.md).

## In detail, as of release 0.6.0

### Checkpoints

An old log may list files that the cluster has since deleted. So before the cluster deletes the files of compacted or replaced batches, it saves a *checkpoint* of the metadata on three nodes.
A recovery restarts from a checkpoint, and says so, if the checkpoint is of a later generation than the best log or has freed files that this log lists.

The leader takes a checkpoint after each compaction. For replaced batches, it takes one when loads pause or when 256 MiB wait to be deleted.
It prefers nodes that do not vote, and replaces a holder that is drained, removed or wiped. If the disks are too full for a checkpoint, the files are deleted first, and the checkpoint follows when there is room.
