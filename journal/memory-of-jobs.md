# A job's memory follows the node's limit

## Problem

Five `256m` nodes died of `OutOfMemoryError` on 6 GB of input, and were over their limit from the start.

We suspected the count stage's fixed groups of 24 MB. That was wrong: all four nodes died in the keys
stage. Their heap dumps agreed, with 85 MB live in a heap of 96:

| what | MB |
| --- | --- |
| Indexes of spilled blocks | 23 |
| Whole segments, with all their derived fields and keys | 25 |
| Partitions kept on the heap | 10 |
| Classes, jars and Raft | about 20 |

An index has a row for each partition. Blocks and partitions both grow with the input, so the indexes
grew with its square, and a larger heap only put the death off.

## What changed

| part | now |
| --- | --- |
| The index of a spilled output | It lies in the scratch file, and a reader fetches its own rows. |
| Normalizing | 512 rows or 256 KiB at a time. One segment of list-valued keys could have made 650 MB of them. |
| Buckets and groups | They follow the smallest worker's task memory, which the flow logs so that retries write the same. |
| A bucket larger than a group | It is cut into scratch partitions in one pass. It used to be read again for each group. |
| A giant's columns | They are measured first and made once. Grown by halves, 400,000 records did not fit a `512m` node. |
| Tasks at once | As many as get about 20 MB each. A task with a giant waits to run alone. |

A count task still keeps about 100 bytes for each block that it fetches from. That is 0.003% of the
exchange on the smallest nodes.

## A tenth of the night on five `512m` nodes

It committed at the first try, and no node passed its limit. On a large machine the page cache would hold
all the scratch files, so the benchmark drops them from it every second. Seconds for each 9 million records:

| scale | keys | count | the rest |
| --- | --- | --- | --- |
| 0.01, three runs | 4.3 to 4.7 | 8.5 to 10.4 | 25.7 to 25.9 |
| 0.04 | 3.6 | 13.3 | 21.8 |
| 0.1 | 4.1 | 14.0 | 20.9 |

Only the count stage grows faster than the input. It reads a piece of every spilled block for every shard,
and both grow. The limit on buckets keeps a piece above 2 KiB, which bounds that.

Scratch files are two thirds of the peak on disk: the entries stay until the light tasks have ended,
so that a lost shard is cheap to make again.

## The least memory

A loaded voter takes about 200 MiB beside its heap: 60 of class data, 31 of compiled code, 31 to 35 of
network and log buffers, 28 of mapped libraries, and symbols and stacks. `256m` would
leave a heap of 56 MiB, less than one load and one task need. So the least is now `384m`.

With 240 MiB set aside, peaks still reached 390. The optimizing compiler takes up to 55 MiB for one method, and
huge pages add about 10. Small nodes now do without huge pages, and set 256 MiB aside.

## A task that still runs out

Nodes used to exit on any `OutOfMemoryError`, and the scheduler then gave the task to the next one.

1. **Count the deaths that a task has seen.** The leader cannot tell them from crashes. Failing a job after two
   would let ordinary faults fail it, and five voters cannot spare a third. Not built.
2. **Catch the error in the task**, which is in use. The run's tasks then go one at a time on that node,
   and the fourth time that one runs out there alone fails the job. A softly held reserve gives the other threads room meanwhile.
   If one of the node's own threads or Raft's runs out all the same, the node exits as before.

The first try at this still lost a node. Tasks kept filling the heap through their four attempts each, and
the parallel collector's overhead limit threw its error in a thread that had done nothing wrong. That
limit is off now, and the job fails sooner. `SmallNodesIT` holds the case.

At first every lack of memory counted, also when another job's task had filled the heap, and a task that waited
to run alone was blamed for a reserve freed meanwhile. So one oversized job could fail its neighbours as bad input.

## A check after each derived column

`SmallNodesIT` once found a node down after a job that outgrows the heap. Its logs were gone, and 33 such jobs did not lose a node again. But their logs showed that the
reserve seldom did its work: a task that derives 200 long fields looked at it only after a whole slice, and had by then used it up. Any thread could have been the next to allocate.
With four threads a node, 18 jobs ran the heap dry 133 times. With a check before each column, 12 jobs never did. That the node was lost in this way is our inference.

## Tried again, with reads beside it

Eight such jobs ran on three `384m` nodes, while six clients kept one node busy with look-ups of 295,000 ids, exports and `verify`. No node ended.
Look-ups gave way with a 503, but six requests also got no answer in 100 s, on a crowded machine. A node whose own thread runs out still exits.
On `512m`, entity rules resolved a chain of 950,000 records, and refused one of 1,500,000 without losing a node.
