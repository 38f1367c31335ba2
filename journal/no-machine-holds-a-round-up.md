# No machine holds a round up

## The problem

[On 500 machines](a-night-and-day-on-1000-machines.md) the slowest 1% of a calm day's changes waited 19 s, and 31 s when 15 compute nodes fell silent. A trace of the day on 270 machines showed where.

| what | measured |
| --- | --- |
| A stage on workers | 100 to 300 ms, also where its tasks took 10 to 100 |
| A stage with one look-up in the leader's process | 30 to 70 ms. The leader used 0.8 of its 4 cores. |
| Two tasks of tiles, beside four of 100 to 160 ms | 416 ms each, and nobody repeated them |
| The leader's look-ups: relayed; direct | 12.7 ms; 8.2 ms on average. One in a thousand took over 128 ms, and a second holder was asked after 250. |
| Archives | 6 to 8 s every 13 publications, on the rounds' own workers |

## The changes

Each row is a commit of its own, but for the second to fourth, which share one.

| change | rule | test |
| --- | --- | --- |
| Light stages stay with the leader, and run side by side (`LeadersShare`, `LocalStages`). | A stage without comparisons stays if the leader's spare threads end it no later than workers would after a detour. That is 0.25 ms for each member, between 10 and 100 ms. A leader that takes no tasks spares all threads but one. | `LeadersShareTest`, `SmallRunsTest` |
| A late task runs on a spare worker too (`LateTasks`). | It is late after twice its stage's median and 50 ms, or when its worker has not answered for 100 ms. After 1 s of silence the worker is left behind, and its partitions are made again. | `LateTasksTest` |
| Workers keep their order until one is slow (`Roster`). | Storage nodes with most threads come first. One that is 1.4 times slower than its peers over about a dozen stages goes to the end. Upkeep begins at that end, and takes no task over onto the rounds' workers. | `LateTasksTest`, `WorkerSetTest` |
| A light run logs its steps after 12 s, not 3. | It is light while its planned work is under 3 s, so a new leader soon repeats it. | none of its own |
| Look-ups are hedged by measured times (`HedgedCaller`, `BundledLookUps`). | Each kind has a `HedgeDelay`. A late bundle is split among its look-ups' own other holders. A holder without a relay is asked first, and one that was overtaken last. | `BundledLookUpsTest` |
| A leader of three threads or more skips relays (`Shortcuts`). | Only for hedged calls, and only on a link that has worked within 20 s. | `SkippedRelaysTest` |

In the simulated time of `LateTasksTest`, a stage of eight tasks of 100 ms ends within 0.15 s when calm, within 0.3 s if a worker is paused, and within 0.45 s if a task stands still. The next round leaves the paused worker out.

In a second trace, a new leader's first tiles waited 1.5 s for a worker that had stopped with the old leader. Once most workers have called a leader, those that have not now come last. We have not timed that.

## On five local nodes

Five nodes of two threads shared four cores of a busy machine, with 270,000 records. The code before and with only these changes ran in turn, and every audit passed.

```sh
benchmarks/current.sh --five-fields --scale 0.0003 --threads 2 --memory 1500m --warm 15 --samples 0 --quiet-within 2 \
  --look-ups 20 --matches 2 --seconds 25 --changes 50 --dump-every 0 day
```

| | before | after |
| --- | --- | --- |
| median wait, s | 0.88, 0.66, 0.75 | 1.11, 0.81, 0.53 |
| slowest 1%, s | 1.61, 1.59, 1.43 | 2.05, 1.61, 1.08 |
| processor seconds | 81, 79, 79 | 83, 79, 81 |

Other work on the machine varied, so these show neither a gain nor a loss. With both clusters on the same four cores at once, the medians were 5.46 and 5.54 s.

## The balance limits repeats

The report counts every worker that scored a pair. A spare that repeats a task is one more, and may score little before the first attempt ends. That lowers the mean by a ninth among eight workers, and by a quarter among three.
So a task with pairs is repeated only if the bound of 1.25 holds however the race ends. Among fewer than about seven workers it does not, and only silence, which is a failure, moves the task.

## Not built

| option | why not |
| --- | --- |
| Score tiles on the voters, which have several idle cores. | Shares must be even, and a round with giants has 6 to 16 workers. The one-core ones would still end the stage. |
| Let the leader score the small blocks' few pairs. | It would count as a worker with almost none. That stage runs beside the tiles anyway. |
| Order workers by their speeds in the last full job. | A new leader has no speeds, and would leave the warm workers. By name, it finds most of them again. |
| Take a worker's place at its first lost race. | Its successor is cold, would lose too, and so on through the cluster. |
| Send a hedge by the other relay. | Another holder is mostly in another column, and so behind another relay. |
| Keep the leader connected to every storage node. | It would pay for hundreds of tunnels through the night. A first direct call without a trial may wait seconds for a closed one. |
| Let workers read the leader's unsaved files from its heap. | With only the scoring sent out, that saves one shared sync a round. |
| Give upkeep's threads a lower priority than look-ups. | The JVM ignores priorities on Linux without a privileged flag. |

## What is left

- A stage's planned cost does not say how long its tasks wait for other nodes. The leader has 9 places for tasks at 4 threads, which three overlapping runs share.
- A task in the leader's process that fetches partitions from a paused worker waits a second before the scheduler takes its stage.
- Reads of over 256 KiB are still not raced.
