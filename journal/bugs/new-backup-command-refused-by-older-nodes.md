# The new `backup` could not back up a cluster of 0.6.0

**Found by** an independent test of the fix for put-back clusters.

**How it showed.** With the operator's machine upgraded first, the last backup before the nodes' upgrade exited 2 with "unknown parameter 'after'", if the place had a backup.

**Cause.** That fix names the place's latest backup in the query, and nodes of 0.6.0 refuse parameters that they do not know.

**Fix.** The command names it in a form, which those nodes do not read. There the command's own check of the backup's number guards the place, as it did in 0.6.0.

**Test.** `BackupWriterTest` for the request, and `BackupRetentionIT` for the refusal through it. The finder's script runs the real 0.6.0.
