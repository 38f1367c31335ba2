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

A slow storage node still delays the reads and saves that reach it.
