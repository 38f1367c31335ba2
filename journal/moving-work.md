# Idle workers take tasks, up to a limit on comparisons

## Problem

The plan gives every worker equal pairs, but machines differ twofold and pairs differ in cost. Moving
tasks evens out time. It also copies more records, and can break the promise of 1.25 times the mean.

## Both designs

Five one-thread nodes ran the night at scale 0.002 (1.33 billion pairs), with
`benchmarks/slow-and-dead.sh`. The slow node was stopped for 20 ms in every 40. The machine's load was
80 to 115 on 32 cores, so times are rough. All runs after each cluster's first are listed.

| design | calm, s | one node at half speed, s | max/mean busy time, calm | the same, slow | max/mean comparisons, slow |
| --- | --- | --- | --- | --- | --- |
| Fixed assignment (commit c4347a1) | 10.4, 8.2, 9.0 | 16.3, 15.1 | 1.05 to 1.08 | 1.69, 1.71 | 1.01 |
| Moving work | 16.4, 7.2, 7.9 | 13.6, 8.8, 8.1 | 1.03 to 1.06 | 1.02 to 1.04 | 1.15 to 1.17 |

With a fifth of 1,000 pretend workers at half speed, moving work took 70.7 s, against an ideal of 66.1 s.
Moving work stays.

## The limit

A worker may take tasks up to 1.08 times the mean, or 1.24 if it is clearly the faster. It may also gain
no more than 0.2 of the mean known so far, because a later stage may be planned as if nothing had moved.

Taking back a task that a worker already holds first needed only 10 ms of gain. In a small cold job
that repeated 4.6% of the pairs, as the task had often just begun. It now needs 100 ms, and both workers
are charged.

On 20 nodes of the same busy machine, calm runs reached 1.18 to 1.21 from a plan of 1.01. The guess was
noise in the speeds of the last few seconds, so "clearly faster" now looks at the whole run. That
changed nothing there (1.20): one node did 129 million pairs in the time that most did 200. With a core
for each of 20 nodes, busy times were within 1.02 of the mean, and comparisons 1.08, 1.20, 1.20 and 1.08.
So the wider limit still opens at times on cores that should be equal. I did not find out whether the
VM's cores differ that much or the speeds are misjudged.

## Shorter tasks

A task of tiles took up to 1 s, and a worker's costliest come last, so the others stood idle at the end.
The night at scale 0.01 ran with that limit and with 0.3 s, on pinned one-thread nodes, with
`benchmarks/local.sh`. Equal jobs differed by a third in time, as the VM's other cores were busy. So
the measure is the mean worker's idle share.

| nodes, jobs of each design | idle with 1 s | idle with 0.3 s | worst max/mean busy time, 1 s and 0.3 s |
| --- | --- | --- | --- |
| 5 calm, 4 | 4, 5, 2, 3% | 3, 2, 3, 2% | 1.03, 1.02 |
| 5 with one at half speed, 3 | 2, 4, 5% | 2, 2, 2% | 1.04, 1.01 |
| 10 calm, 8 | 6.9 to 10.0%, mean 8.2 | 5.7 to 10.1%, mean 7.8 | 1.08, 1.06 |
| 10 with one at half speed, 4 | 7.7 to 15.9%, mean 11.6 | 6.9 to 10.5%, mean 8.8 | 1.18, 1.08 |

On 10 nodes the calm jobs took 17.6 and 16.9 s on average, and the slow ones 18.7 and 15.8 s. On 5 nodes the
short tasks' jobs were slower, 28.3 against 26.2 s calm and 29.1 against 26.9 s slow, but those clusters ran
minutes apart. So both designs ran again on 5 nodes at the same time, and then with their cores swapped:

| 5 nodes, mean of | 1 s | 0.3 s |
| --- | --- | --- |
| 6 calm jobs | 29.2 s, 4.6% idle | 29.5 s, 3.2% idle |
| 4 with one node at half speed | 31.5 s, 5.1% idle | 31.1 s, 4.2% idle |

The gain is one to three points of idle time. It shows in a job's time only with a slow node among ten,
where it also keeps busy times within 1.10. Short tasks stay, but only where
that can matter. The limit rises with the cluster, since every task costs the leader time, and
to 1 s at ten billion pairs a thread, since every task leaves a file.

## The tail at 1,000 workers

On 987 real machines max/mean busy time was 1.27 to 1.29, and I suspected the limit on comparisons. But
busy time includes waiting in the exchange, and the reports have no figure for the tiles alone. So
`TileStage` models them. Its speeds and delays are guesses, which give about the reports' 1.21 for
comparisons but a narrower tail. Each row is one change to the old scheduler, in seconds over 12 seeds:

| change | equal | unequal | a fifth slow | unequal, with stalls |
| --- | --- | --- | --- | --- |
| None | 11.5 | 11.5 | 12.7 | 14.0 |
| No limit on comparisons (they reach 1.93) | 11.2 | 11.4 | 12.7 | 13.5 |
| No lookahead (a third more messages) | 11.4 | 11.6 | 13.0 | 14.0 |
| Trying 32 victims, not 4 | 11.6 | 11.5 | 12.7 | 13.8 |
| Earlier second attempts | 11.5 | 11.4 | 12.7 | 13.6 |
| Helping only with under 1 s of work left | 11.1 | 11.2 | 12.7 | 13.8 |
| That, and costly tasks first | 11.2 | 12.7 | 14.3 | 14.5 |
| Tasks of two costly tiles, not three | 10.8 | 11.0 | 12.5 | 12.8 |
| Tasks of one (two fifths more messages) | 10.8 | 10.6 | 11.9 | 11.9 |

The limit was the wrong guess. The size of the last tasks matters most, as a helper must fetch and run
a whole one. And with 2 s of lookahead, workers helped before anyone knew who was slow: equal workers moved
6% of the pairs, and each moved task copies sub-blocks.

Stalls showed one more cause. A worker that held four tasks looked on time until all four were due. Counting
from its first task took that column from 13.3 to 12.4 s.

That stays, with the later help, the earlier second attempts, 16 victims and tasks of 0.6 s. Together
they give [the manual's figures](../docs/architecture.md#scheduling). Tasks that read partitions keep
about the old threshold for a second attempt, because the model has no network that more fetching could slow.

## Dead workers

Their tasks go into one pool that all workers take from first. Dealing them out at once would need a
guess at everyone's speed.

The pool first had no limit on comparisons, and nor had the tasks of a worker without progress for 15 s.
On 250 real machines one worker counted as down for a moment. Its tasks went to whoever had a free slot,
which were the fastest, and one reached 1.33 times the mean. `SchedulerTest` gave 1.32 for a late loss
and 1.52 for a stuck worker. Now such tasks keep to 1.24 while any worker that makes progress has room.
A timer alone would lift the limit while slower workers with room were still on their own queues, so it
runs only while none of them finishes a task.

On 20 nodes, a job first took 42.8 s calm and 61.3 s with the leader and one more node killed at 25 s. That
is 1.43 times, but the machine's load rose from 95 to 145 between the two. The survivors were busy for
about 57.5 s of the 61.3 s, and 0.4% of the pairs were scored twice. With a core for each node, the
[benchmark](../docs/benchmarks.md#scheduling) is well within its target. Losing a tenth of the cores halfway explains 1.06 times.

## The tile stage in simulated time

`TileStage` plays the night's tiles in simulated time, with the real planner and scheduler. Messages take
30 to 100 ms each way, and a task's fetch 50 to 400 ms. Perfectly shared computing would take 9.3 to 10.5 s.

```sh
mvn -q package -DskipTests
"$JAVA_HOME/bin/java" -cp "modules/testkit/target/test-classes:$(<target/test-classpath)" org.evenmatch.schedule.TileStage 1000 18
```

| 1,000 workers, 18 seeds | mean seconds | worst max/mean comparisons | pairs moved |
| --- | --- | --- | --- |
| Equal | 10.7 | 1.08 | 0.3% |
| Nine in ten within a factor of two | 10.8 | 1.21 | 4.4% |
| The same, and ten stop for up to 8 s | 11.7 | 1.21 | 4.4% |
| One in five at half speed | 12.3 | 1.16 | 5.5% |

## In detail, as of release 0.6.0

### Which task runs where

The plan names a worker for each task, and gives all workers the same number of pairs, whatever their threads.
A worker that read its input clearly faster than the median gets more of the costly pairs. A slower worker gets fewer of them, and also a smaller shard of the small blocks if tiles are most of the job.
A task of tiles is planned to take about 0.3 s, or up to 0.6 s in a large cluster and up to 1 s in a long job.

A worker runs its own tasks in order, with earlier stages first and tiles last.
When its queue is empty and it holds under a second of work, it becomes a *helper* of the worker that is expected to finish last:

1. The helper takes that worker's last unstarted task, if the helper would finish the task sooner. The estimate adds 60% for fetching the input of the first such task, and 15% for further tasks.
   The helper stays with one worker while that worker is far behind, because adjacent tasks share their input.
2. If only running tasks are left, the helper starts a second attempt at one of them, and the first attempt to finish counts.
   The running attempt must be expected to need half a second more than the helper would, or twice that sum if the task reads partitions. An overdue attempt is expected to take as long again.

A *straggler* is a worker whose recent and running tasks have taken 2.5 times as long as the same stages' tasks take on average, and at least 0.3 s longer.
Helpers turn to stragglers first, and skip both estimates: they take any unstarted task, and an idle helper starts a second attempt at once.
A straggler helps no faster worker.

Speeds are measured over the last few seconds. To keep the promise that no worker does over 1.25 times the mean comparisons, a helper stops at a limit:

| case | limit, as a multiple of the mean |
| --- | --- |
| The two workers are about equally fast, or some tasks' pairs are not counted yet | 1.08 |
| The helper has been 1.35 times as fast over the run or 2.5 times as fast lately, helps a straggler, or makes a second attempt | 1.18 |
| Workers have come or gone | 1.24 |
| The other worker is down, or its tasks have made no progress for 15 s | 1.24. The limit is lifted if no worker is below it, or if the workers below it finish no task for 5 s. |

- Two workers count as equally fast unless one of them has over 5 s of work in the run.
- A helper gains at most 0.18 of the mean, unless workers have come or gone.
- The mean also counts absent workers, up to a tenth of those present.
- A task whose pairs are not counted yet stays with its worker.
- If a new stage would take a worker past 1.18, or past 1.24 once workers have come or gone, some of its tasks go to the workers with the fewest comparisons.

So in a cluster with many slow machines, the fast machines may stand idle at the end of a job.
[A simulation of 1,000 workers](#the-tile-stage-in-simulated-time) shows what that costs.

## Workers outside the plan

A later job plans for a few workers, and its balance counts those that scored pairs. Once in eight such jobs on five busy nodes, four planned workers had 52,662 to 59,157 comparisons and the fifth 4,209, which is 1.29 times the mean.
The quota took its mean over all five. So the four seemed overloaded, and the fifth was allowed a share too small to carry its weight. Widening a small run also counted as a failure, with a looser limit.
Without a failure, pairs now move only among the workers that were planned some, and the mean is theirs. A stuck worker's tasks still go to anyone. Admitting an outsider whenever the bound would hold was weighed, but that needs a scan of all workers for each offer.
