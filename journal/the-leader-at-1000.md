# The leader waits less between stages, and workers outlast its loss

## Problem

On [1,000 machines](the-night-with-a-matrix.md) the leader's core was full, and workers waited for it at every stage's end. The aim was a third
of its processor time, bytes and packets. We cut the waits by a third to a half and its processor time in a first job by a quarter, but neither bytes nor packets.

The real profile had 1,343 samples and no single cause: encoding and decoding 296, dispatch 253 (126 of it in ticks, where every idle worker
looked at 16 others), and loops over all members about 110. Its socket events showed that the leader also received copies of result files.

## The rig

Five real voters ran with 995 pretend workers behind ten real gateways, and the leader had one core of a busy shared machine. The flow had
the night's stages, 21 attempts a worker, real task records and summaries of guessed sizes. Workers slept for 13.7 s in all. It had no store and no planner, and is not kept.
A *wait* runs from a stage's last result until the median worker can begin the next. Each cell has two clusters, old and new side by side.

| job | version | the five waits together, s | job, s | processor, s | MB out | packets |
| --- | --- | --- | --- | --- | --- | --- |
| first | 4803076 | 3.0, 3.2 | 18.7, 19.4 | 12.2, 13.2 | 69 | 9,000 to 9,200 |
| first | with all below | 1.6, 1.8 | 17.5, 17.8 | 8.9, 9.9 | 69 | 9,000 to 9,200 |
| second | 4803076 | 1.6, 2.0 | 17.8, 18.1 | 7.6, 8.0 | 69 | 8,400 to 8,500 |
| second | with all below | 1.2, 0.9 | 17.1, 16.8 | 7.0, 7.2 | 69 | 8,800 to 8,900 |

A later job's single waits are 0.13 to 0.36 s, against 0.21 to 0.58. The newer version includes others' changes to the failure detector and the compiler's thresholds.

## What each change gave

These are single profiled runs, in samples of 4 ms. Two runs of the same code differ by a tenth.

| change | by itself |
| --- | --- |
| `PackedCodec` in place of Jackson's arrays, which [an earlier entry](the-leaders-core.md) had preferred | Decoding and encoding calls: about 170 to 85. Encoding tasks did not gain: 35 against 47. |
| No thread for a held report; a gateway's pause ends when many answers wait; decisions and tables are fetched once a gateway; results are logged just before a stage ends | Only measured together with the codec: waits of 2.0 to 1.5 s |
| Idle workers share one look at the slowest | Ticks: 84 to 46 |
| Workers hear of a new run with its first tasks | The first wait: 0.39 to 0.16 s |
| No optimizing compiler for Ratis and the code that coordinates | The compilers in a first job: 1,457 to 894, or 831 to 575 with the raised thresholds. Jackson's work doubled when it was included, so it is not. |
| The cipher is optimized early | With the raised thresholds GHASH ran without its intrinsic for two jobs: about 250 in each |
| `DispatcherDrill` | One pair: 0.3 s of waits and 0.8 s of processor time in the first job |

## Why not a third

By their sizes, about 55 of the 69 MB are summaries, which the log sends to four followers. Leaving them out would make a new leader ask the workers
for them stage by stage, and redo a dead worker's finished tasks. That costs seconds after a failure and saves mostly where nobody waits, so it was not built.
An idle leader takes 0.18 of a core in the rig, which is 3 s of each job. On 300 real machines about half of its 6.8 s was Ratis, sockets and waking threads.

## Taking adjacent tasks

To save copies of sub-blocks, a thief took up to half of its victim's backlog at once (fe47788). In `TileStage` with unequal machines the copies fell from 1.12 to
1.11 of the plan's, and with a fifth of them slow the time rose from 12.1 to 12.9 s. Most thieves take one task anyway, so it was removed.
A higher bar for the first task from a victim stays. It saves half a percent.

## Losing the leader and a worker

Replay takes 0.15 s on a small cluster. The time went elsewhere:

| cause | change |
| --- | --- |
| Workers held three tasks, and stood idle through the election | A run that is alone hands out five seconds. `TileStage` got up to 3% faster with it. |
| On 300 machines, 229 of 292 finished count tasks were run again. A call to the leader is repeated as it was, so the new one first heard that they were still fetching, and had them dropped. | A worker keeps an attempt that has got further than the leader knew, and the leader adopts it |
| A lost worker's partitions were remade by two or three workers, behind their other tasks, and only once a reader asked | One to a thread, in the slots of short runs, and at once while their stage runs |

Seven local nodes on four shared cores ran the night at scale 0.004, and two were frozen. Calm jobs took 11.7 to 14.7 s, and 13.4 on average.

| frozen in | keys | gather | just after the count | light blocks | tiles |
| --- | --- | --- | --- | --- | --- |
| seconds more | 8.3 | 6.9 | 1.4 | 2.8 | 3.7 |

Before, three such jobs took 11.7, 6.4 and 8.0 s more than the last calm one, but the election has since fallen from 6 s to 3. Before the tiles are planned there is nothing
to work on meanwhile. The exchange is too short on these nodes to lose the leader in it, so only `AdoptionTest` covers that.
