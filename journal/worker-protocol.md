# Workers and the leader exchange whole states

## Problem

The leader has half a core for 1,000 workers and 60,000 tasks a minute. Any message may be lost,
doubled or late, and the leader may change while each worker holds several seconds of work.

## Options

- **Commands and acknowledgements** ("start", "cancel", "done"). Each needs its own retry and its own
  rule for duplicates, and a new leader needs a separate way to learn what runs. Not built.
- **Whole states.** A worker sends all that it holds, with results. The leader answers with all that it
  should hold. A lost message is repaired by the next. A new leader's first message from a worker is
  all that it needs to take over that worker's attempts. Built.

A task's output is named by run, epoch, stage and position, and not by attempt, because tasks are pure.
So a table of locations is one small number a task, and a late attempt overwrites equal bytes.

## What the benchmark showed

`LeaderBenchmark` runs five real voters, with 1,000 pretend workers that sleep through a 59.5 s night.
The machine's load was 70 to 120 on 32 cores throughout, which inflates all CPU figures.

| version | leader idle | leader in a warm run | run's time |
| --- | --- | --- | --- |
| One message a task, calls over HTTP | 0.74 of a core | 1.36 | 66.4 s |
| Several tasks a message, slower heartbeats, the lean transport | 0.46 | 0.65 | 61.4 s |

The second row holds three changes, which were not measured apart. The first row's time also includes
a flaw of the benchmark: a short row's relays took as long as a full row's.

The guess was that the scheduler's data structures would matter most. They were 5% of the samples.
The cost is per call: waking a thread, TLS and decoding. 21% went to 1,000 heartbeats that waited on one
`CompletableFuture`, whose time-outs cost O(N) each. So a worker in a large cluster now holds about
2 s more work and reports when it runs low, or when its part of a stage nears its end. What remains is
mostly heartbeats and Jackson, which was 30% of the Java samples. Hand-written encoding was not tried.

Once, a young collection stopped the leader for 4.6 s and cost it the lead.

## Logging

Accepted attempts go into the log every 200 ms, and at once when they complete a stage, so a small job
pays one log write a stage. Readers may start on partitions before their producer is logged. Decisions
are logged before use: otherwise a new leader could not trust the attempts in flight.

Work is encoded when it is handed out, and summaries are decoded while the stage still runs. Both used
to sit between two stages, 42,000 at a time.

## Lost files

A redone task saves files under new names, which later decisions and tasks may contain. Starting the
whole run again would be simplest, but with `--tolerate 0` every death would do it. Instead a *rewind*
takes back the task and each step after the flow first saw that stage's files, and raises the run's
epoch so that older work is refused.

## Beyond 1,000 workers

With 9,000 and with 6,000 pretend workers, the idle leader used 0.47 and 0.18 of a core, but both runs
ran out of its 20,000 open files and did not finish. Two connections a worker had been expected. A
worker, though, opened one more for each result while the leader was behind. It now keeps at most two
messages open, so with its heartbeat it needs three connections. With [gateways](gateways.md), 10,000 finish.

## In detail, as of release 0.6.0

### Workers

A node computes on `--threads` threads. Two or more further tasks fetch their input or save their files meanwhile.
While only one run is active, a node also holds up to five seconds of tasks in advance, so that it stays busy during an election.
A draining node takes no tasks. From 50 nodes on, the leader takes none, and from 200 nodes on, no voter or gateway does.
Nodes that are down count in these sizes only up to a tenth of the live ones. Storage nodes also take no tasks beside [many compute nodes](../docs/deploy.md#compute-nodes).

Tasks reserve their memory from the node's [budget](../docs/reference/limits.md#memory), so they get less while the node also loads or exports.
Otherwise they get these shares of the heap beyond its first 48 MiB:

| share | use |
| --- | --- |
| 30% | Running tasks, in equal parts. In a heap under 475 MiB they get up to 50%, at the cost of the partitions. |
| 28% | Partitions. Those that do not fit go to checksummed files in the data folder's `scratch/`, which is emptied at each start. |
| 10% | Values that a run's tasks share, such as decoded sub-blocks |

### Failures

| event | what is done again |
| --- | --- |
| A worker dies or restarts | Its unfinished tasks, on workers that are below the limit. Before all other work, its partitions are remade if an unfinished task needs them, or if their stage still runs and has no readers yet. |
| A worker pauses | Its last tasks move to idle workers at once, and all its tasks move once it counts as down. Its late results are used if they are still needed. |
| A worker sends heartbeats, but no report of its tasks for 30 s | The same as if it had died, until it reports again |
| The leader changes | The new leader replays each flow from the log, and takes over the attempts that workers hold or have finished meanwhile. About 0.2 s of accepted work, or 0.5 s at 1,000 nodes, may not have reached the log. |
| A worker is lost together with the leader | Its tasks and needed partitions. If at most two workers or 2% are missing, that starts a second after the last other worker has reported. It stops if the lost worker reports after all. |
| Every node restarts | Unfinished tasks, and the partitions that they need |
| Every copy of a run's own file is lost | The task that saved the file, and each later step that could know the file's name |

Before the commit, the leader checks that every file of the result has all its copies on live nodes. It does the same for each file of the snapshot that has a live holder.
With over 48 holders, the leader has 32 of them ask the others.
