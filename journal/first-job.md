# The first job after a start

A node's first job took 1.5 times as long as its third. On one-core machines it took 37 s against 29 s.
There the compilers share the only core with the job.

## Nodes of three threads

In a profile of the `repetitive` input on five nodes, the compilers had 31% of all processor time: 21 of 68 s.
Naming the method behind each compiler sample showed a few huge units. `LightScorer.scoreBatch` and
`Planes.pack` each took the optimizing compiler about half a second a node, with everything under them
inlined. A node of three threads has one such compiler, so every other hot method waits behind them.

One run each, in turn, on 15 cores of a quiet VM:

| `repetitive` | first job | second job |
| --- | --- | --- |
| Only the scorer's kernels warmed up | 6.1 s | 4.2 s |
| Each kind of task run six times at node start (the first drill) | 5.4 s | 3.8 s |
| That, and lower inlining limits (kept) | 4.9 s | 3.8 s |

We expected that drill to remove most compiling, and it did not. One-thread nodes skipped it.

## Nodes of one core

Four nodes, each held to one core, ran the night at scale 0.003 after a load. The machine was busy, so
the table gives each node's processor seconds in the first job, read from its threads. One run each.

| design | compiling | collecting | in the kernel |
| --- | --- | --- | --- |
| Only the kernels warmed up | 4.1 | 1.5 | 2.1 |
| The first drill, and the heap touched at start | 3.8 | 0.3 | 0.9 |
| An AOT cache with profiles from this very job, and both of those | 2.4 | 0.1 | 0.7 |
| Twenty whole jobs on made-up records | 1.6 | 2.0 | 2.5 |
| Those, and 1.5 GB of the heap touched (chosen, 8525bfd) | 1.4 | 0.1 | 0.5 |
| For comparison, a third job without any of them | 1.1 | 0.2 | 0.7 |

There were two causes, and we had suspected only the first.

**The first drill was too short and too plain.** It had no normalizers, no stored segments, one script, and
none of the leader's planning. Real data took new branches, and the compiled code was thrown away. The drill now
plays `MatchFlow` itself, with new records in every round. The compilers worked for about a second in each of
the first six rounds, and for a tenth of that from the fifteenth on. It uses the real partition sorter, because code compiled
for a stand-in type is thrown away too. It does not reach the scheduler, the transport or the log, so a new
leader still compiles those.

**Page faults hid in the collector's time.** Its copying was the first use of the old generation's pages, which
a virtual machine maps slowly. Touching all 3 GB took 5 to 13 s and would leave no room for a client on a
4 GiB machine, so a node touches 1.5 GiB. Local clusters touch nothing: an idle one should not take half of a laptop's memory.

## Why nodes have no AOT cache

With an incubator module, JDK 25 writes a cache without linked classes and without any method profiles.
The vector module is one. It can be got round: copy the module's classes out of the JDK onto
`-Xbootclasspath/a`, export six internal packages to them, and turn on the experimental `EnableVectorSupport`,
`EnableVectorReboxing` and `EnableVectorAggressiveReboxing`. Without those three flags the kernels ran 75 times slower.

That is the third row above, and it is the best case, since the cache was trained on the job that it then ran.
A profile saves the profiling, but the code must still be compiled on the job's core. The drill gets that done
beforehand, and needs no 90 MB file, no training cluster, and nothing that can be stale or belong to another machine.
The cache did make the start cheaper: 7.5 processor seconds a node against 14, not counting the kernel's.

## The drill must not be in the way

A round starts only when the process has left half a core unused for a tenth of a second, and ends when a
real task arrives. That does not see other processes. Five one-thread nodes on eight cores kept 15 threads
busy with their compilers, and a first client command took 0.7 to 1.8 s in place of 0.3 to 0.8 s. Such a cluster now runs one
round on 1,500 records, which loads the classes. That alone took its first small job from 0.9 s to 0.4 s.

## In detail, as of release 0.6.0

### Warming up

A new node loads made-up tables and MARC records, and runs jobs and their entities on them, so that Java has compiled its code before the first real job.
That takes about 70 processor seconds, pauses while the node is busy, and stops early once real jobs have scored 100 million pairs there. It ends with `warmed up` in the
log. Nothing leaves the node, and it serves all the while. Local nodes run just one small job if the
machine has fewer cores than they have threads, or fewer than three for each node.

With one thread, `evenmatch node` also touches up to 1.5 GiB of its heap before it listens.
