# Short runs pass long ones

## Problem

Eight runs went at once, in the order of submission. A small job behind 19 huge ones waited over a minute. Admitting it was not enough:
behind one huge job it took 9 s, as each of its stages waited for a slot, and for a full worker's next report.

## Options

| option | verdict |
| --- | --- |
| Admit by the number of records | 400,000 records in one block are a huge job. |
| Always serve the run that has had least | A new huge job would stop all older ones until it had caught up. |
| Let every run begin, and stop it when its planned cost passes a limit | Built. |

Each stage states its cost when it is submitted, so a run is known to be long before it does long work. While it is short, its tasks have a
slot and a share of memory of their own, take the core from long tasks at their next page, and workers do not pause between reports.
The extra share makes each task's memory a quarter smaller on a node of one thread.

## Measured

`benchmarks/share.sh` on 16 one-core machines at cf41955, with 24,380 records behind 19 nights. The whole commands, in seconds:

| | alone | behind 19 |
| --- | --- | --- |
| `run` (the job by its report) | 2.1 (1.1) | 6.4, 5.3, 4.7 (5.0, 3.7, 3.1) |
| `entities` | 2.2 | 4.8, 7.0, 3.3 |
| `preview` | 1.8 | 4.5, 9.9, 3.3 |

The target was 5 s. The client shared its core with a busy node. What remains is probably the long jobs' network traffic, which has no priority.

Later, on seven local nodes on four busy cores, the first of three rounds was the slowest (5.7, 3.9, 3.7 s). The huge jobs counted as short while they sampled, and took
the short runs' slots. So a job now says at its start what it expects. That showed no gain there: 6.8, 8.0 and 6.9 s when the machine was busier, and 6.6, 4.6 and 3.9 s later.
The small job has 64 tasks of tiles that compute for 10 ms, and each saves a file. They pass one by one through the one slot, which takes about a second.

## In detail, as of release 0.6.0

### Runs

A *short* run starts at once, and its tasks interrupt those of long runs. A run is short if its expected work is under half a second for each worker, or under five seconds in all.
Up to eight long runs of each kind share the workers equally. A further run pauses as soon as it turns out to be long, and waits for its turn. Beyond 64 runs of a kind, new runs are `queued`.

A run that waits or retries gives the reason in its status.

| situation | what the run does |
| --- | --- |
| Fewer nodes are up than a file has copies | Waits. |
| All holders of a file are down | Waits until a holder returns. If the file is the run's input, the run fails once all its holders have come back with empty folders. |
| A task cannot fetch partitions from a live node | Has the partitions made again, and keeps trying. |
| A disk is full | Tries again on other workers. |
| Full disks stop all its tasks for 60 s | Fails, and frees its space. At most 15 s count between two refused writes, and the count starts again whenever a run that was already active makes progress. |
| The run is cancelled | Stops its tasks at once, even in the middle of a pair of long values. |
| The caller of a preview has gone | Ends as usual, and is dropped within 40 s. |
| A task throws an exception | Tries four times, on different workers if possible, and then fails with the task's message. |
| A task runs out of memory | Runs its tasks one at a time on that node. A task that still lacks memory moves to a worker with more. If there is none, the run fails after four attempts that ran alone. |
| A task finds bad input | Fails at once. |
| A remade output differs from the accepted one | Fails, so that the two are never mixed. |

A run may take committed runs as input and keep their files in its own result, although no command does so yet. A dropped input stays until the run ends, and a shared file stays until the last run
that keeps it is dropped. A run of a kind that the release does not know fails.
