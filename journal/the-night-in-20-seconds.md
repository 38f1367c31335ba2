# From 31 s to 20

The [last visit](the-night-with-a-matrix.md) blamed the leader and the barriers. A log line for each task, and each machine's counters twice a second,
showed more: from the start of the exchange a worker's core is full, and [a megabyte costs 20 ms](light-without-a-barrier.md#where-a-core-goes) of it.
So bytes were cut beside the waits. All figures are single runs, and clusters differ by a tenth or more.

## What each step gave

| machines | commit | what it adds | first job; later ones | MB sent a worker |
| --- | --- | --- | --- | --- |
| 121, grid forced | 4803076 | | 22.2; 19.6, 19.1 | 345 |
| 300 | 2971179 | [early light tasks](light-without-a-barrier.md), [a denser code](fewer-bytes-a-record.md), [a lighter leader](the-leader-at-1000.md) | 23.4; 19.3, 18.7, 18.4 | 297 |
| 100, grid forced | 4f6ba8a | [layers](layers.md), a sample in each segment, columns read together | 18.3; 15.2, 14.9 | 264 |
| 1,000 | 8b2495d | the leader's warm-up | 24.4; 20.4, 20.3, 21.0 | 282 |
| the same 1,000 | 926ce17 | none of it, and a standing connection to every node | 53.0; 48.0, 42.9 | 372 |

Only the early light tasks ran against their absence on one cluster. The other entries give what each change gains on one machine.
The stages show some of it. The sample's barrier fell from 1.5 s to 0.6 with the stored sample. Before, the workers that ended it had segments on other nodes,
and read each column in a round trip of its own.

The last row settles the verdict on the grid: with few peers and two hops, the exchange and its count take 9 s, against 16 to 24 s in one hop to every node.
The new design also sends only 40% as many bytes in a hop, so that is not the grid's gain alone.

## Where the 20 s go

The third job on 1,000 machines, from the logs of 788 workers:

| stage | the median worker's core | ends at: median worker; last |
| --- | --- | --- |
| sample | 0.05 | 0.5; 0.7 |
| keys | 1.6 | about 3; 3.9 |
| gather | 0.03 | 5.0; 5.7 |
| exchange and count | 0.6, and about 6 for its bytes | 13.2; 15.0 |
| light | 1.4 | 15.7; 19.0 |
| tiles | 2.6 | 17.5; 20.0 |

The cores' figures are means, and the exchange's is by the rate above. Tasks take 6.2 s, the network about as much, and a worker waits for 6: 4 before the exchange and 2.5 at the end.
The limit that we met is the tunnels' cost for a byte, and machines that differ twofold at every barrier.

A first job is 4 s slower. Its stages before the exchange take 2.5 s more, with a cold leader and small fetches over tunnels that had been quiet. Most workers' warm-up had been
held up by the load, and probably ended only just before.

## Tried on the same cluster

| variant | 100 machines | 1,000 machines | verdict |
| --- | --- | --- | --- |
| Gather, then the exchange | 15.2, 14.9 | 20.4, 20.3, 21.0 | Kept |
| Both at once, and the light tasks with them | 15.1, 15.1 | 19.7 | The gather then takes 8 s, and the first tile comes at 12.7 s. One run's gain of 0.8 s did not outweigh having no tiles to fill a wait. |
| The exchange half a second after the gather starts | 15.4, 14.7 | | No gain |
| The square root of the measured speeds, for shards and costly pairs | | 20.7, 20.9 | No gain |

These were switches in a build for the visit, of a few lines in `JobPlan`. The second is the order that 9f20e2f had, without its barrier before the light tasks.

## Losing the leader and a worker

| machines | when | seconds more |
| --- | --- | --- |
| 300 | keys; exchange | 4.5; 10 |
| 100 | gather; exchange | 7; 5 |
| 1,000 | exchange; keys, a minute later | 2.5; 11.5 |

On 300, the successor threw away 229 count tasks that had ended during the election, and the whole exchange ran again. That is [mended](the-leader-at-1000.md).
The worst run on 1,000 had its third leader in a minute, which was probably still making up the copies of the first two lost machines. We did not trace it further.
In the run before it, one worker did 1.42 times the mean comparisons. Promise 4 covers only jobs without failures.

## Next

- On 1,000 machines a worker has seven tasks of tiles, and a tenth take over 0.8 s. It holds three at a time, which cannot move. Halving `BRIEF_NANOS_A_THREAD` may take a second off the end.
- `load` takes 25 s on the median machine, against 12 s on 300 and about 13 s at 926ce17 on one machine that we looked at. The leader was not profiled then.
- `entities` spends 5 to 9 s in its one exchange of all ids, and 5 s in saving.
