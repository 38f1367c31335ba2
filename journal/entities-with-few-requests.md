# Entities with a fifth of the requests

## Problem

With the same work a node, `entities` took 5 s on 16 machines, 26 s on 300 and 93 s on 1,000. Live nodes that counted as down explain
part of the last. For the rest we counted what the night asks of 1,000 workers. A *request* is one reader asking one node for its partitions.

Two things had gone unnoticed. A home's table had to fit a task's memory, so there were 2,000 homes, and each exchange with them was made twice.
And a level's tasks were fixed before its size was known, from the level before it. So the 4 million links of level 2 got 1,000 tasks, and every home asked all of them for answers.

| stage | tasks at 4803076 | its requests | tasks now | its requests |
| --- | --- | --- | --- | --- |
| `scan` | about 5,000 | | 1,000 | |
| `contract-0` | 2,000 | 2,000,000 | 1,000 | 1,000,000 |
| `contract-1` | 1,000 | 1,000,000 | 251 | 251,000 |
| `contract-2` | 1,000 | 1,000,000 | 98 | 25,000 |
| `finish` | about 40 | 80,000 | | |
| `save` | 2,000 | 2,080,000 | 1,000 | 98,000 |

These follow from the sizing rules and from the records below, scaled from 1.8 million records on hundreds of tasks. They were not counted on 1,000 machines.

## What changed

| change | what it does by itself |
| --- | --- |
| A home has several shards, and works on one after another | One home a worker, which halves two exchanges |
| A level has many small shards, and its tasks are cut once it is written | Later rounds get the square root of their records over 5,000 in tasks. That balances a task's computing against the request that it costs every node. |
| A star asks once, and lists its members' shards. Before, each member's home asked. | Questions on level 1 fall from 1,501,000 to 446,000 for 1.8 million records, and on level 2 from 207,000 to 88,000 |
| On level 1 a question names its label by 32 bits of its hash | About 13 bytes for 22. A collision only sends a true answer to a home that does not need it. |
| Every home gets the last 32,000 links, and solves them | No `finish` stage, and one input of answers for two. The night leaves about 6,000. |
| A worker's parts and result files are one task, which carries the job file | A fifth of the scan's tasks, and no call to the leader from each |
| A record leaves out the start that it shares with the one before it | The scan's output falls from 78.7 to 49.1 MB for 1.8 million records. That was with 8 shards; with thousands, neighbours share about two bytes less. |
| Tasks state their cost, and the bytes that a second attempt would fetch | Not measured; see below |

## What real machines showed

300 machines took 13.3 s at 2971179, which has all but the last two changes: 1.2 s before the scan, `scan` 2.3, `contract-0` 4.8, `contract-1` 1.1, `contract-2` 0.7
and `save` 3.1. That is one run, and other parts of the system had changed since the 26 s.

The median worker's tasks computed for about 1.5 s in all, and it waited 3.6 s for their input. The scheduler started 120 second attempts in `contract-0` and 43 in
`save`, as each task claimed to cost 0.1 s. Each fetched its input again while the network was full, and one that won left its worker with two homes to save.

## Not built

| option | why not |
| --- | --- |
| Finishing components where they lie | A result file cannot tell whether its records match elsewhere, and records without a match must be found by id. One exchange of all ids stays. |
| Each link carries its star's homes, so only stars that meet another ask | Halves the questions again, but grows with the square of a star, so large ones would need a second mechanism |
| Saving beside the last round, with late corrections in the directory | Saves under a second, and every reader would have to apply them |
| A hash in place of a member's id | Saves about 6 MB a node, and needs a check and a retry for collisions |
| Zstandard on the scan's output | By estimate it saves 15 MB more than leaving out shared starts, or 0.6 s on two hops, for 0.4 s of computing |
