# The smallest blocks wait for no plan

## Problem

On 1,000 machines the light blocks took 10 s for 2 s of computing. They were planned after the last shard was counted, and then queued behind tiles.
They are also the work that cannot move, since a shard has 80 MB. So a slow worker did its movable tiles first, and ended the job on its light blocks.

## Options

| option | verdict |
| --- | --- |
| The count task scores its blocks itself | It saves a copy, about 0.1 s. But a task would both write partitions and save files, and the coverage check would lose the count as an independent witness. Not built. |
| Submit every shard's slices with the count, up to a number of pairs a block | The count lists only its largest blocks, so those above the limit could not always be planned. |
| The same up to a *size class* | Chosen. The count has exact sums for each class, so the rest is planned as before, and a moved task fetches only its classes. |

The limit keeps promise 4. If a thread has T pairs of tiles and k hashed blocks of T/128 pairs, its load varies by √k / (128 + k), which is 4.4% at worst.
A job without big blocks has T = 0, and is planned whole. If the sample misses a giant, the early blocks are scored in both rounds.

## Measured

121 real machines with the grid forced, one cluster, the variants in turn. The machines grew faster as it went on.

| light blocks | shards | costly pairs | seconds | light ends at | `heavy_copies` over the bound |
| --- | --- | --- | --- | --- | --- |
| planned | by speed | by speed | 20.9, 20.6 | 19.9, 19.0 | 2.69, 2.74 |
| planned | equal | by speed | 19.1 | 18.3 | 2.64 |
| early | by speed | by speed | 20.1, 20.3, 19.9 | 17.4, 17.6, 16.9 | 2.58, 2.65, 2.62 |
| early | equal | by speed | 20.4, 19.5, 19.1 | 18.4, 18.2, 17.1 | 2.63, 2.59, 2.60 |
| early | equal | equal | 20.7, 19.3, 19.4 | 18.7, 17.3, 16.7 | 2.74, 2.75, 2.74 |

So it takes the light blocks 1 to 2 s off the job's end, and gains 0.5 s at most here, where cores are full anyway.

Shards by speed gained nothing. A machine's speed in the keys stage predicts that in the light stage with a correlation of only 0.5, probably as a core's other thread comes
and goes. In the log that we read, the last shard to be counted was a large one, on a machine that had been fast and no longer was. Shards now only shrink, for clearly slow workers.

## Where a core goes

In a job of 19.1 s at 4803076, from each machine's counters:

| item | seconds |
| --- | --- |
| Tasks: sample 0.2, keys 1.6, count 0.5, tiles 3.4, light 1.4 | 7.2 |
| The rest of the JVM, user and system | 2.2 |
| Tunnel 1.4, host 1.9, interrupts and the rest 2.5 | 5.8 |
| Idle, two thirds of it before the tiles | 3.9 |

A worker sent 345 MB, so a megabyte costs 20 ms, mostly outside the JVM. That made fewer bytes worth more than faster tasks.
