# Stored data opens as it is, and running jobs start again

## Problem

After 0.1.0 the log gained readers' holds, heartbeats gained fields, and entries in the exchange changed their
bytes. Stored files did not change. A job that was running at the upgrade has accepted attempts in the log,
whose partitions are gone. Remade by the new code they have another digest, which fails the job.

## Options

| question | option | verdict |
| --- | --- | --- |
| Mixed releases | Let them run side by side | Both layouts of every changed call would have to stay. Not built: all nodes stop once. |
| The log | Convert it | Not needed, since the new tables start empty. The folder is marked version 2 first, so that 0.1.0 refuses it. |
| Running jobs | Fail them | The user would have to submit again, and would get a later snapshot. |
| | Keep the old exchange for them | A second copy of the first pass. |
| | Give their stages new names | Chosen for 0.2.0. The old attempts go unused, and the job keeps its id and snapshot. |
| | Log an edition with each run, and rewind a run of another | Chosen for 0.3.0, which cuts shards differently. One check serves every flow and every later release, where names had to be changed stage by stage. |

## Checked

Five nodes of 0.1.0 were killed with two jobs of 1.3 billion pairs and one computation of entities running.
The new release committed all three. The matches and entities equalled those of an undisturbed job.

One thing does not carry over. Deletions got their own space of idempotency keys, so one that 0.1.0 confirmed
applies again if it is repeated afterwards. Looking under the old key too would bring back the fault that the
change removed: a deletion skipped because a load had used its key.
