# A large cluster calls its leader through gateways

## Problem

On [570 real machines](the-night-on-real-machines.md) the lead changed five times in 80 s and the night
never committed. At 304 the leader's process used 0.39 of its core, but its machine 0.72. The difference
went to the kernel and the network tunnel, for about 1,600 packets a second. Every worker's heartbeats and
reports were packets of their own, so that cost grew with the cluster, and no tuning inside the process
could reach it.

## Options

| design | for | against |
| --- | --- | --- |
| Longer periods between heartbeats and reports | No new code | Periods had been stretched once already. Deaths are noticed later, and workers idle at each stage's end. |
| The four followers as gateways | They do no tasks anyway | Each would hear 250 nodes, near where the leader failed, and a busy follower delays the log and starts elections. |
| Group leaders that merge their workers' states | The fewest bytes | A second scheduler, with state to lose and to simulate |
| Ordinary nodes as gateways that only bundle calls | They know nothing of what they carry, so the scheduler, the roster and their simulation stay as they are. | One node in a hundred does no tasks, and a call takes about 60 ms longer. |

Only the last was built. Direct calls are still in the code, for small clusters and as the last resort.

## Measured

`benchmarks/leader.sh` with 1,000 pretend workers, a fifth of them at half speed, and the leader pinned to
one core of a shared machine. Three runs of each:

| calls | the leader's packets a second | its core, first run | second run | seconds |
| --- | --- | --- | --- | --- |
| direct | 3,555, 3,467, 3,536 | 0.55, 0.62, 0.47 | 0.44, 0.44, 0.34 | 48.9, 49.6, 48.5 |
| through 10 gateways | 263, 265, 276 | 0.49, 0.53, 0.36 | 0.32, 0.34, 0.27 | 49.3, 50.2, 49.1 |

Packets fall thirteenfold, for about 1% of the run's time. The process gains less than I had guessed:
it still decodes every message. Loopback packets are nearly free, so the gain that matters cannot show
here. At the cost measured on 304 machines, 3,500 packets would take 0.7 of a core and 265 would take 0.05.

On 987 real machines the leader's machine then used 0.60 to 0.70 of its core, no more than it had at 304
without gateways, and no job lost its leader.

## What else the leader did for each node

- A node's free space is part of the view, and every change of the view released all held heartbeats.
  During a load that is all the time. Such changes now wait for the next period.
- A node that was late asked all five seeds for the leader. It now asks only its gateway.
- Each dispatch cleared a hash table, which costs its capacity and not its size. That showed only at 10,000.

Ratis was also [giving up the lead by itself](ratis-acknowledgements.md) after any pause of 2.5 s.
That may have been the real cause of the stall at 570, with the packets only supplying the pauses.

## A livelock that pretend workers could not show

With 64 real nodes on 8 cores, some nodes never regained contact after a change of leader. A node tried
its next gateway after 1.5 s without an answer. The leader held each heartbeat for longer than that, so
the node gave up every call just before its answer, for ever. The tests had small clusters with short periods.

A late node now marks its heartbeat urgent, and it is answered at once. Changes of route also slow down,
so that a slow leader gets to answer, and a node on the direct route goes back to the gateways every 20 s
(b54ef53). A new leader then knew of the dead nodes after 6.8 s, against 14 s before.

## At 10,000 pretend workers

Two runs committed, in 124 and 99 s against an ideal of 40 s (0399adc). The leader's core was full, and 42%
of it went to garbage collection. An earlier shape of the benchmark, with 42 tile tasks a worker and not 22,
once lost the lead, before the Ratis setting was corrected, and once failed because its commit passed the
16 MB limit on a log entry. A later run (1cf709a) took 98 and 70 s.

## In detail, as of release 0.6.0

### Gateways

In a large cluster, the leader spends more time on packets than on the heartbeats and reports in them. So from 200 nodes on, one node in
a hundred, and at least three nodes, are *gateways*. A gateway passes other nodes' calls to the leader in bundles, and fetches a run's shared data once for all its workers.
The leader gets about 85 bundles a second, which adds about 60 ms to a call at 1,000 nodes. The first tasks of a stage go out without that delay.

Each node picks three gateways from the list of members, and tries the next one when a heartbeat fails or is 1.5 s late.
If all three gateways are silent, the node calls the leader directly for up to 20 s. If the gateways answer, the leader is probably just slow.
Then only about 50 nodes call it directly, and twice as many after each further round.

Gateways keep no lasting state, and are never voters. `-Devenmatch.gateways=N` on all nodes fixes their number.
