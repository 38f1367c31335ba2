# Small runs without barriers

## The problem

A round of one changed record is three runs: a job, its entities and its publication. They took about 50 stages and 150 log entries.
Every decision was a log entry, every stage a long poll on each worker and another entry, and every file three synced copies, whether or not the commit kept it.
A commit then asked every holder about every inherited and input file. None of that depends on the size of the change.

The limit is far lower. A round must sync its load, three commits' files and about ten log entries, one after another: some 14 syncs and as many round trips.

## Options

| option | why not, or why |
| --- | --- |
| `FlowContext.inline`: send the flow to a worker, and play it through `LocalRunner` inside one task | Flows would have to be messages, and a `Snapshot` grows with the catalogue. It is all or nothing: at 50 changes a second, one in 50 of which hits a giant, nearly every round has one heavy stage, and so would take all 50 barriers. Not built. |
| Keep the scheduler for every stage, and only defer the log | Each stage still costs a long poll, and all workers hear of every run. It is the middle level below. |
| **Run light stages in the leader's process, and defer the log** | Chosen. The flow already runs there, so nothing is sent, and flows change by one line. |

## The design

A small run has three levels, and moves up without losing work:

1. **In the leader's process.** Tasks are the workers' own `RunningTask`, with the node's task memory but their own permits. Files stay on the heap.
2. **Spread, without the log.** The first heavy stage opens the usual context. That takes the earlier stages as accepted attempts, exactly as a new leader takes them from the log, so the scheduler needed no new state.
   A stage that fails in the leader's process goes the same way, which leaves all handling of faults in one place.
3. **Logged.** After 3 s the steps so far are logged, and the run is like any other. A light run [has more time since](no-machine-holds-a-round-up.md), and later light stages return to the leader.

Only the number of workers cannot change afterwards, as flows cut their tasks for it. A stage that is too heavy for its workers starts the flow again, before it runs. That loses the light stages before it.

## Traps

- Without the log, two leaders may decide differently under the same names, while workers still hold the first leader's attempts and cached decisions. So each try has a random `RunKey.play`, which is logged when the run catches up.
- A leader may die while it catches up. Logging the steps in causal order would take an entry for each. Instead the edition is logged last, and steps without it were void already.
- Manifests name their files' holders before the files are saved. So a try picks one copyset at its start. If a holder fails, the hints are wrong, and readers ask the log.
- Idle workers steal tasks, which would spoil the balance among the few workers that a job is cut for. The schedule is confined to those until the run logs its steps.
- A commit listed every worker's tally, which on 1,000 nodes outweighs the rest of the entry. Beyond 16 nodes, the report adds the idle workers when it is read.
- A worker with a long queue is told to pause its calls for half a second or more, and a small run is known to the scheduler only once it needs workers. So its workers stay on call for a minute.
- Several things waited for a moment without runs or releases, which never comes: balancing, and the checkpoint that frees garbage. The end of any run also cleared the cached answers of all others.

## Figures

All come from five nodes of two threads on four cores of a busy machine, with 28,000 MARC records under `follow`. So the times are high and only the counts are firm. Each row is one run.

```sh
benchmarks/current.sh --scale 0.00003 --warm 5 --threads 2 --memory 1500m --look-ups 20 --matches 1 --samples 1 \
  --rounds 100 --every 50 --seconds 25 --changes 20 --dump-every 0 --kill-at 10 chain day
```

| a round of one record | log entries | seconds | from the job's commit to the entities' start |
| --- | --- | --- | --- |
| 0.7.0, run by hand, on 94,000 records ([yardsticks](yardsticks-for-small-changes.md)) | 151 | 1.4 | |
| Small runs, with `follow` and with queries that need no entry | 12 | 0.51 to 0.69 | 50 ms |
| Then the leader's own reads, no second start of the entities, and the repair of entities | 10 | 0.36 to 0.43 | 19 ms |

Other changes landed between the rows, so no row shows one change alone. The last row's median round spent 103 ms in its job, 34 in its entities and 67 in its publication, 35 between them, and 158 in the swap, the reader's poll and the next load.
In a profile of the middle row, each of the three commits took about 16 ms, half for the files and half for the entry.

A trace of one round showed what the design had missed: 22 queries one after another, each with a round of calls to the voters. A duty of the leader acts only through its own term's log, so it may read its own state (`LeadersMetadata`).

With the leader and another node killed, the new leader stood 0.7 s after the last log line of the old, and led 0.6 s later. Its first publication came 4.8 s after that line.
Its first job took 1.9 s instead of 0.15: the code was cold, as only leaders run small flows, and the commit healed what it inherited. The longest wait of a change was 6.6 s, against a target of 5.

## What stands in the way

- A new leader's code is cold. A node's warm-up plays only full jobs.
- The three runs still have three starts and three commits. One run for the whole round would save four entries and two rounds of syncs.
- A task of a long run that needs several shares of memory can hold a small run's tasks up. They have permits of their own, but no memory of their own.
- A checkpoint encodes the whole state under its lock, and an audit lists all of a node's files. Both grow with the catalogue, and stop rounds while they last.
