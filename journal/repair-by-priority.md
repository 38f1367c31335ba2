# Even loads, and repair by priority

## Problem

Fifteen nodes in three zones held nine million records. While a job ran, three nodes that shared files were wiped, 6 s apart.
Release 0.5.0 lost 34 of 394 input files, although only two losses were ever close together and 6 s is enough to copy what three nodes share.

Reading found two causes.

- **Loads were uneven.** A batch's first 64 files started on the node that took the load. The nodes held 0 to 618 MiB, with a mean of 152, so the first loss left 319 files short.
- **A last copy could wait in five ways:** for the 5 s of grace, for its own earlier order, for another order on its target, for the rest after a failure,
  and for the planner, which sleeps twenty times as long as it has worked. Urgency was only a flag on a new order.

## What each change gains

All nodes shared six cores. A run picks the three nodes that share the most large files.

| build | fullest node over the mean | large files that the three share | result |
| --- | --- | --- | --- |
| 0.5.0 | 4.06 | 87 | 34 files lost |
| Spreading alone, nodes in turn (f05be59c) | 1.14 | 32 | 8 files lost |
| Priority alone, with all of a load's files starting on its node | 3.82 | 71 | None lost; healed 15 s after the last loss |
| Both, with the ring chosen by bytes (e6556a9c) | 1.06 | 21 | None lost in three runs; healed after 8 to 11 s |
| And a free neighbour as the target (f257770f) | 1.03 to 1.09 | 21 to 29 | None lost in five runs in a row; healed after 7 to 13 s |

The first three rows are single runs, and the fourth row's first two figures are from one run. Priority is what saves the files; spreading leaves it a third as much to save.
In one run of e6556a9c the second loss was the leader. The shared files had a further copy 3.2 s after it.

## Repair

A file is endangered if it has one copy left, or lacks two. Each node can have one urgent order beside its routine one, and each kind has its own record of failures.

| option | verdict |
| --- | --- |
| Tell a running order to stop resting | It needs a new call, and the file still waits for the order's other files. A second order is simpler, since doubled orders do no harm. |
| Stop all routine healing while a file is endangered | One large node's last copies would hold up a thousand machines. Only the sources and targets of urgent orders are kept free. |
| Let any idle node fetch | The one source is the limit, and every further target makes a new copyset. The first free neighbour in the four rings fetches. |
| Never let an endangered file rest | A file that nobody can fetch would block its holder's healing for ever. It rests after five failures. |
| Drop the grace period for all files | Every restart would copy a node's whole disk. |

A holder that is up and still comparing its disk does not endanger a file during the grace period. Otherwise every start of a cluster would begin with urgent copying.
With `tolerate: 1` any loss leaves a last copy, so there a restart does cause copying.

My first version chose the target by the file's name alone. It passed the runs above, but a file could still queue behind an urgent order that hung.
A slow test showed an older fault too: a file with a spare copy was left out of the survey of zones, and waited a minute for the next.

## Spreading

Taking the nodes in turn evens out the number of files, not their bytes. In `SpreaderTest`, a ring by chance broke the bound of 1.25 in three of five shapes of cluster, with 1.26, 1.39 and 1.47.
So a file still starts on the next node in turn, and takes the ring whose copyset has got the fewest bytes from this writer. The writer needs to know nothing of the others.

## Cost

A spread file sends three copies over the network in place of two. Here that did not show: the load took 25 to 32 s in ten runs, some of them beside a build, and 27 s in the one run without spreading.
Jobs were not timed.

Above 256 nodes most of those copies pass a relay, so a byte makes about 5.8 hops in place of 2. When each of 1,000 machines loads its own 76 MB, at [12 ns a byte and hop](few-peers.md),
that would add about 3.5 s to a [load of 12 s](loads-on-many-machines.md). This is an estimate; only real machines can measure it. Two cures were considered and not built:

- A node keeps its own files as long as it receives enough from other nodes' loads. That guesses that all are loading, and a small load beside a large one would leave its node at up to 1.67 times the mean.
- The first holder passes the file on to its copyset. That takes about four hops and guesses nothing, but the writer no longer sees which target lags. Try this first if the cost proves real.

## In detail, as of release 0.6.0

### Maintenance

| event | what follows |
| --- | --- |
| A node is down for 5 s, or is wiped, removed or draining | The leader has ring neighbours of the other holders fetch copies, eight at a time. Files of 1 MiB or more go one by one, and take only a quarter of the time while a load or job runs. |
| A file is *endangered*: it has one copy left, or lacks two | As soon as the holder counts as down, the first free ring neighbour fetches a copy at full speed. The two nodes start no other healing meanwhile. A failed fetch goes straight to another node. After five failures, the next try waits for 1 to 32 s. |
| A copy is missing | The node fetches the copy again. If that takes over 2 s, the copy stops counting and the leader picks another node. |
| A copy is damaged | The node replaces it like a missing copy. The damaged copy is deleted only when enough good copies exist. |
| A node starts, or a recovery forgets its start | The node's copies count only after its first audit. |
| A file is in fewer zones than it could be | Once no file lacks a copy, a node in another zone fetches the file, and the spare copy is deleted. The leader looks for such files every 1 to 10 s. |
| A file has too many copies | The newest copy in the most crowded zone is deleted, once the holders that stay have verified theirs. If the newest copy's node holds too little, the fullest node's copy goes instead. |
| A load or job ends, or is dropped | Each node's audit deletes the files that nothing refers to any more. |

In an *audit*, a node compares its folder with the log, and so finds missing copies. Audits are about 2 s apart, or 30 ms for each node in a large cluster, and up to three times as far apart while files arrive.
Damage is found by a read, by `verify`, or by the *scrubber*, which reads 8 MiB of a node's copies each second. The scrubber
and `verify` bypass the page cache where the file system has direct I/O.

`cluster status` tells [what is left to heal](../docs/operations.md#changing-the-cluster).
