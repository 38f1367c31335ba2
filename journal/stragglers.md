# A straggler is found stage by stage

## Problem

In 0.5.0, one of 15 nodes at a sixth of its speed made a job 1.5 times as long. The lost processor time explains 1.06, and the target is 1.15.
The first guess was the cap that keeps promise 4. But 14 workers need only 1.07 times the mean to do everything, so the cap of 1.18 has room.

A trace of every attempt showed the slow node running the job's last two tiles. The code gave three reasons:

- Helpers stopped at 1.08 until a worker had five seconds of work to prove a difference in speed.
- A second attempt had to gain half a second, or over a second with partitions, and a job waits at several stages' ends.
- Speeds were measured in planned cost. In the trace a unit of that cost took about 9 ms in `count` and up to 100 ms in tiles, which hides a factor of six.

## Options

| option | verdict |
| --- | --- |
| Lift the cap for a slow node | Not built. A slow node is no failure, so this would weaken promise 4. |
| Give a slow node no tasks | Not built. A cold joiner looks just as slow, and could never prove otherwise. |
| Let workers report the share of processor time that they get | Not built. It misses slow processors and disks. |
| Compare a worker's times, running tasks included, with the same stages' mean (`Pace`) | Kept. The limits on comparisons did not change. |

## Measurements

`benchmarks/spot.py slow --scale 0.006 --memory 1g` ran on a quiet machine with a core for each node, in turn without `Pace` (512a1d80) and with it.
Each cell is one cluster: a calm job, and then a job with the slow node. Every result was exact.

| seconds | first | second | third | max/mean comparisons, slow |
| --- | --- | --- | --- | --- |
| without | 6.1, cut off | 6.0, 8.5 | 6.8, 7.8 | 1.16 to 1.17 |
| with | 6.8, 6.1 | 7.2, 7.7 | 7.1, 6.0 | 1.16 to 1.18 |

That is 1.42 and 1.15 times as long without, and 0.90, 1.07 and 0.85 with. All these ratios are too kind, as the nodes were still warming up.
The only later calm job took 5.8 s, and against that the three are 1.05, 1.33 and 1.03. I had allowed each run too little time for more rounds.

On four cores for all 15 nodes, the old scheduler already gave 1.05. Shared cores hide idle workers, so that is no test.

In simulated time, a stage of 1.6 s on 15 workers with such a node took 6.2 s, and now takes under 1.9 s (`UnequalWorkersTest`).
`TileStage` with 1,000 workers and four seeds is unchanged, except that the case with stalls went from 11.5 to 11.7 s.

## Nobody is idle when stages overlap

Later jobs took 1.33, 1.63 and 0.94 times as long. A report cannot say why, so each attempt now logs how long it fetched, read, computed and saved, and `benchmarks/stages.py` sums that up.
I suspected the slow node's copies and partitions. They mattered little: the mean task of tiles waited 32 to 59 ms for saves, against 17 to 21 ms in calm jobs. The node had no vote.

The cause was its tasks. A worker helped only when its own queue was empty, but tiles fill every queue until the job ends.
So the slow node kept its two tasks of `count`, for which the plan of `light` waits. In one job it also kept its tasks of `light-early`.

Three changes followed, and only the third was timed apart:

1. A worker that has only later stages left takes a straggler's tasks of earlier stages first (696a205a).
2. Others may then help that worker up to 1.18 times the mean. The usual 1.08 left no room, as 14 workers average 1.07.
3. A tiny task no longer clears a straggler (77069838). That fault was found by reading, and its gain is lost in the noise.

| second at which the stage ended | `count` | `light-early` | tiles |
| --- | --- | --- | --- |
| calm, two jobs | 3.0, 2.3 | 4.3, 3.5 | 8.6, 7.1 |
| slow node, before | 5.2, 4.3 | 10.8, 6.5 | 11.1, 7.3 |
| with changes 1 and 2 | 3.5, 2.7 | 4.4, 3.7 | 8.5, 7.0 |

Each row below is one cluster on the quiet machine, with exact results. The nodes were still warming up, so each job is compared with the calm job before it.
The host was short of processors in all rows but the first, and calm jobs varied by up to 38%. The middle rows ran side by side.

| build | times as long | median |
| --- | --- | --- |
| before | 0.99, 1.05, 1.13 | 1.05 |
| before | 1.29, 1.23, 1.29, 0.97 | 1.26 |
| changes 1 and 2 | 1.77, 1.08, 0.85, 0.82 | 0.96 |
| all three | 1.07, 1.04, 1.09, 1.10, 0.93, 1.22 | 1.08 |

So the stages show the gain, but the whole jobs do not prove it. I have no trace of the job at 1.77. The max/mean comparisons were at most 1.18.

What is left: `count` still takes 0.5 s longer, because the slow node's tasks start again only when a helper has done its own. Single saves waited up to 0.6 s.
In four traced jobs, a calm one too, the last task was a tile of 1.1 to 1.4 s where the mean is 0.4 s. When that tile starts decides more than the slow node does.
