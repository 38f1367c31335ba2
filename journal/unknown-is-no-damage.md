# A failed read is not damage

## The problem

The store took every error of a read for a bad copy. Too few descriptors, or seconds of errors on all disks, then struck sound copies and failed jobs for good.
Yet a bad sector gives the same error as a passing fault. Its copy must be replaced, and a job that needs a file which nobody can read must end.

## Options

| option | verdict |
| --- | --- |
| Tell the errors apart by their text | EIO is both a bad sector and a loose cable. The text is used only to spare a task, and the disk's probe, a lack of descriptors. |
| An error is unknown for ever | With one copy and one bad sector, a job would wait for ever, and no dump could mend the source. |
| The disk's probe reads too, and the node counts as down | Three errors on all disks would stop the cluster, and one bad sector would still be undecided. Not built. |
| A time limit on the job | The copies would count for ever, and each reader would need a limit of its own. Not built. |
| **Replace at once, and give up only after errors without a break** | Chosen |

Writing verified bytes over an unreadable copy harms nothing, so that needs no proof. It usually ends the matter, as the new copy lies on other sectors.

If no holder can give the bytes, or the new copy is unreadable too, the holder tries again each second (`ReadErrors`). The copy counts as damaged after a minute of failures, while the disk takes synced writes and reads another copy.
A disk that reads nothing gets five minutes. One good read, or one failed probe, starts the count again, and a pause counts for 15 s at most.
The verdict applies only to a read that fails again. It deletes nothing, and the audit claims the copy again once it can be read.

A holder that cannot tell about one copy refuses the whole question, and so counts as out of reach. A third list in its answer would have been more exact, but a reader that does not know the list would take those copies for good ones.

## What it costs

A copy that can neither be read nor replaced counts for one to five minutes, where it counted for seconds. Errors that outlast that time are still reported as damage.
