# A batch of over 90,000 files failed at its confirmation

**Found by** a reading of the documents of release 0.4.0.

**Cause.** One command names all files of a batch, and a command had at most 16 MiB, on nodes of any size.

**Fix.** The leader compresses a longer command. Every voter decodes it whole, so the limit now follows the smallest heap, up to 400,000 files (`BatchLimit`).
The loading node counts files as it stores them, and refuses the first one too many.

**Test.** `LeaderSessionTest.aBatchOfVeryManyFilesIsConfirmed`, whose cluster now has a node of 1 GiB, and `aBatchIsRefusedWithTheFileThatPassesTheLimit`. No batch of that size was made on real nodes.

**Cost.** Format 5 has compressed commands. A command may take twice as much of a 512m heap as before.

A batch in several commands would have lifted the limit, but each job's snapshot is one message too.
