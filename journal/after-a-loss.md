# After a loss, behind a dump, and beside a slow disk

## The problem

[On 200 machines](the-day-on-real-machines.md), the slowest 1% of changes waited 25.6 s after the loss of the leader and a worker, 15.1 s behind a dump, and 18.7 s beside slow disks. The target is 10 s.
We read the leaders' logs of that run, and played the faults on nine local nodes. **None of the changes below was timed on real machines, and by arithmetic all three cases still miss the 10 s.**

## What the logs showed

### The loss

| second | it waited for |
| --- | --- |
| 3.5 to 4.5 | The new leader's duties started. |
| 4.5 to 6.3 | It dropped the lost job, paused 0.7 s for waiting loads, and started the next. |
| 6.3 to 9.3 | The flow was built and its parent's lists were decoded, for 3 s. A warm leader needs about 0.06. |
| 9.3 to 11.7 | Two look-up tasks, which read for 1.5 s and computed for 0.7. Warm, they take about 0.2 s together. |
| 11.7 to 12.7 | The job had lasted 3 s, and so logged its steps. |
| 15.4 to 22.5 | Entities and publication. Their stages on the workers took 0.1 to 0.5 s each. Gaps of up to 1 s lay between them, on the leader, which was driving the next job too. |

So the new leader was cold in code and in caches. Two minutes later its compilers still took 7 s of 30.

**The detector was not slow to start.** We had thought that the new leader gave a lost worker fresh time-outs. But it called that worker silent, which it does only for a member that it has heard, and by the time-outs that was at second 4.6.
The two machines seem to have been destroyed one after the other. Locally, a worker that stops together with the leader counts as down 1.3 to 1.6 s after the election.

The cluster then had 198 members. Gateways and spared voters begin at 200, so all nodes called the second leader directly, and cold voters got tiles. We left those limits as they are.

### The dump

Its job took 6.2 s, its entities 2.5 and its publication 3.2. The changes that came meanwhile needed 3.4 s more.

| stages | s | cause |
| --- | --- | --- |
| Comparing the dump, for the job and again for the publication | 2.6 | Single tasks, three of the four large ones on the busy leader |
| `change-keys` | 1.8 | 74 tasks with a median of 0.43 s, and two stragglers |
| `change-tiles` | 1.6 | 192 workers, a median of 0.25 s, and one straggler |
| `label` and `repair` | 1.7 | Reading, on 36 and 46 workers |

We had expected too few workers throughout. That holds for the first row and perhaps the last. The other stages waited for one or two workers among many.

### The slow disks

Both were noticed. Going by the first slow round, the worker was avoided after about 6 s, and rounds went on meanwhile. The leader was avoided after about 8 s, and had handed over 0.6 s later.
The long waits came afterwards: its successor was cold too, and one slow publication made the lane hold the next job back for 3 s.

## The changes

| change | gain by itself |
| --- | --- |
| Voters *rehearse* rounds (`Standby`, `Rehearsal`). | The first six tasks of the new leader's first job computed for 75 and 118 ms, against 586 without. **The job as a whole was not clearly quicker:** 1.9 and 2.4 s, against 2.4. Small lists and an overloaded machine leave little to show. |
| A save leaves a node once that is down or avoided (`ReplicaWriter`). | In one local run, all loads waited until second 10. The new leader had no times of saves to hedge by, so it left two silent nodes of its copyset after 2 s and after 4 s more, though both had been down since second 5. A unit test covers it; that copyset is chance. |
| A node that is silent and has missed a roll call is healed before it counts as down (`ReplicationMonitor`). | By the time-outs, healing starts 3.4 s sooner on 200 nodes and 5 s on 1,000. **Locally nothing:** publications resumed after 6.1 s with it and 5.9 without, once each. With so little data, the commits wait for their calls to the silent node, and not for copies. |
| A dump's comparison is planned by its bytes (`DiffStages`), and so spreads over workers. | A source of 20,000 MARC records with 2,500 changes, on four workers: the medians of its four large stages came to 0.33 s, from 0.60. Three dumps each, on a busy machine. |
| The next job's head start goes by the lesser of the last two rounds (`HeadStart`). | In the log of the slow leader, that job would have started 3 s sooner. Not timed. |

The local runs had 90,000 records and 20 changes a second, on nine nodes of one thread that shared five cores of an overloaded machine. Their builds spared the voters from tasks, as a large cluster does.
SIGSTOP struck the leader and a worker. The slowest 1% waited 9.4 s in the one run before the changes, and 16.8 and 8.7 s in the two with rehearsals, which both lacked the mended save. The 16.8 is the stall that it mends.
Every audit passed, and 210 of 211 rehearsals came to their flow's end. These runs are too few and too noisy for a claim of speed.

### Rehearsals

A voter that does not lead takes a run of a followed data set from its own copy of the log, and plays the same flow on one thread. It reads the real files, and its own stay on the heap under names that no run has.
It stops before 2 s of planned work or 200,000 comparisons, so it never fetches a giant, and at once when an election begins. Each kind of run then rests 4 times as long as it took, and later up to 30 times.

| option | why not |
| --- | --- |
| Rounds of a tiny made-up data set | They decode none of the real lists, and open no connection. |
| Small stages on warm workers | That removes 2.4 s of the 16, and costs every calm round a few calls and syncs. |
| Rehearse in every cluster | Five nodes' voters run tasks anyway, and rehearsals would add to each round's cost. So it starts at 45 members, which a cluster of 50 still has after a loss. |

The lane itself, the loads' queue and the answers to other nodes stay cold. So does the end of a job, whenever its round has touched a giant.

## Wrong guesses

- The first cost of a dump's comparison counted only the bytes of the rows that differ, and spread nothing. A dump stores only its changes, so few rows differ, but they touch nearly every page.
- The first rests grew with the number of rehearsals. A full job, which is declined in a millisecond, used all the short ones up.

## What still stands in the way

- **Healing.** The election takes 3.5 s, the verdict 1.5, healing two nodes 5, and entities and publication 1. That is 11 s with a perfectly warm leader. Entities could be computed beside the healing, but only from a committed job.
- **A dump is one round.** We estimate 13 s now. Computing the next job's entities beside the dump's publication would save 1.4 s more. Only a second chain would let small changes pass. [The first](a-pipeline-of-rounds.md) was built later, and [the second](a-dump-by-its-changes.md) rejected.
- **Silent compute nodes** hold a round up for 3 ms for each worker, so 3 s among 1,000. That is by the code, and was not played.
- **Each roll call waited 1 s for a silent node,** until that counted as down. [It no longer does](commits-that-wait-for-little.md).
- **A slow leader leads for 6 to 8 s.** A quicker verdict would need the peers' probes sooner, or it would move the lead under common load.
