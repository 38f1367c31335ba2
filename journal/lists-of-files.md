# Keeping a layer by one name

## The problem

A job keeps nearly all files of its parent, and a publication those of the one before. At 900 million records they number hundreds of thousands.
The log entry was short already, as it named the parent and the exceptions. But the flow listed every file, every voter sorted and counted them again, and every holder read each one's header, for each of three commits and the swap.

## Options

| option | verdict |
| --- | --- |
| A reference to all files of one run | A run's files have different lives: a fold replaces one table and leaves the result. Not built. |
| "All that the parent keeps, but these" | The flow must name what it drops, and a forgotten file leaks for ever. It does not serve publications, which outlive their runs. Not built. |
| **A file keeps the files that it lists** | Chosen. A list is one more keeper in the existing counts, so snapshots, backups and named references needed no new table. A flow still keeps whatever it can reach, and drops by not reaching. |

A list's members are bits over the commit's sorted names, so a full job's entry grows by a bit for each file and list. Each member knows its lists, so "does this run keep that file" walks upwards in a few steps.

Files that go with a list are always held for the next checkpoint, as that checkpoint may know the list under a keeper that let go long ago. A restore must not follow lists when it clears the old cluster's table: a member may be in the backup without its list.

## Are the inherited files safe?

The log knows each distinct set of holders, and there are few. A commit looks at those, and lists files only for a set that is too weak.

The log alone would count a node that died a moment ago, and a small round is shorter than the failure detector's patience. "Kill two, commit, kill two more" would then lose a committed result that 0.7.0 kept.
So the storage nodes are still called, with no names, while the new files are being saved. Beyond 48 nodes, 32 delegates share those calls.

| who is called | what is wrong with it |
| --- | --- |
| All but the nodes that are known to be slow | A silent node counts as slow for seconds before it is down, so its copies counted unasked. |
| All, at each commit and swap | Four calls a node in each round, and four waits for the slowest node |
| Only the holders of inherited files | In a large catalogue those are all nodes, and finding them means walking the files. Not built. |
| All, and an answer counts for a while ("Let commits share a roll call, and start no child run twice") | A call from before a death could vouch for a run that began after it. |
| **All, once, as the run or the followed round begins** | The call runs beside the work. A death during the round is as if it came just after. A logged run calls at its commit, and 1,000 nodes are called at most three times a second. |

A swap passes over a lost file that only comes with a list. Otherwise a job with lost tables could not be published, although its records tell all that they would.

What is given up: a copy that vanished from a running node's disk is no longer noticed by the next commit, but by that node's audit, within seconds.
