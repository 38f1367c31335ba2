# A grid in the transport, so that each node has few peers

## Problem

With a standing connection to every node, an idle one of 1,000 one-core machines spent 20 to 30% of its core on them,
and links broke on up to 30 machines. A trial with bare TCP and 63 peers a node gave 4%, and no broken link.
A byte costs about 12 ns of a core for each hop there, and a new peer 4 to 6 ms.

[The first grid](exchange.md#direct-or-grid) had lost to the direct exchange. That comparison was unfair, as the standing
connections were open for both. It also covered the main exchange only: on 100 local nodes with that grid forced, the median node
had connections to 92 others after a job. The last commit with a connection to every node is 58b6bd2.

## Where to route

| option | verdict |
| --- | --- |
| A relay stage in each flow (f9b6f82) | It adds a barrier, holds every byte a second time, and each shape of input needs its own plan. The store is not covered. Not brought back. |
| A relay fetches its row's partitions ahead, and keeps them | 31 large requests for 1,000 small ones. But it holds 160 MB more, and must know where readers will run. Not built. |
| The reader asks a relay for its column's answers, which stream through (809c143) | Chosen. Flows, the scheduler and lineage know nothing of it, and a relay has no state to lose. |

The same relay carries single calls: reads of the store, spread files, look-ups and repairs. An operation opts in, so that
heartbeats, elections and echoes stay direct. The old detour around a silent link became one more use of it.

Positions come from the order of names. A hash would be steadier when members come and go, but would leave 37% of the cells empty and
others crowded. A member that is down keeps its place, so only joining and removal move any.
Two or three long rows would save second hops just above the switch: 66% of the bytes would take two at 300 nodes, against 89%.
But 101 peers would cost most of the idle target, so there is one row or a square.

Copysets stayed as they were. Their 16 peers come on top of the grid's, but they keep zones apart, which rows do not.

## Peers

| cluster | the grid's own | median `peers` |
| --- | --- | --- |
| 81 local nodes, three gateways, two jobs (3c2adef) | 16 | 30 and 29. Three nodes, probably the gateways, had 80 and 46; all others at most 35. |
| 300 real machines (9c42e7f) | 33 | 49 |

So all is the grid, the copysets and the gateways. The leader's routine probe was left: it reached ten members a second, and
so held some 300 tunnels open at a time. Now each member probes the next, and the leader only those that fail that twice (08807ce).
On seven idle nodes in a grid, a worker whose port dropped new connections counted as down after 6 s.

## What a request costs

`ExchangeBenchmark` does one node's part at 1,000 nodes, as reader, relay and source: 1,024 answers over TLS on loopback. The figures are the JVM's
processor seconds, with the kernel's part and the compilers, on one core of a busy machine. Each cell has two runs at 5c1fb48.

| answers of | relayed, cold | relayed, after 20 drills | direct, after 20 drills |
| --- | --- | --- | --- |
| 100 bytes | 0.85, 0.86 | 0.16, 0.20 | 0.18, 0.20 |
| 160 kB | 1.72, 1.79 | 0.50, 0.79 | 0.37, 0.43 |

Bare bytes on the real machines would take 3.9 s for two hops. Fully compiled, a request costs 0.1 ms and a byte under 1 ns a hop here, so
the rest is the kernel's and the tunnel's. A profile of a real worker agreed: of its samples in the transport, 36% were in socket calls and 10% in TLS.

I had expected the million small requests to be the cost, and meant to bundle them for several readers. The cost was the cold JVM
instead, and it lasted: without drills the fourth exchange still took 0.7 to 0.9 s. So the warm-up now ends with exchanges over the node's own port.

| drills | their cost | the first exchange, one run each |
| --- | --- | --- |
| 0 | | 1.39 |
| 5 | 2.9 | 0.79 |
| 20 | 7.2 | 0.57 |
| 40 | 10.2 | 0.52 |

Bundling could save at most 0.2 s here, and would make readers wait for each other. It was not built.
Writing 16 TLS records in a system call, for 4, gained nothing: 0.41 to 0.72 s against 0.40 to 0.64.

## Small calls behind large ones

At first a reader had eight whole columns open, which is 38 MB at 1,000 nodes and about 75 at 300. I thought that small calls would pass them,
since a relay queues nothing. But the bytes queued in the tunnels. On 300 machines, one worker's median wait for a source's first byte rose from
under 10 ms to 100 to 170 ms during the exchange, and the longest was 0.5 s. A gather needs many round trips in a row, and took 7.5 to 10 s.

| option | verdict |
| --- | --- |
| Hold the exchange back until the gather ends | Cores would idle meanwhile. Not built. |
| Small socket buffers | They would slow every distant link. Not built. |
| Priorities at relays | The queue is not in the JVM. Not built. |
| A window of 4 MiB for each reader, over both hops (bc5b304) | Chosen. At 40 MB/s that is 0.1 s in all the queues of a path together. |

The window needs more requests to relays. The benchmark went from 0.50 and 0.79 s to 0.70 and 0.77, and in later rounds from about 0.6 to 0.8.
Loopback has no such queue, so only real machines can show the gain.

## Faults

A relay says twice a second that it is still waiting. So 3 s of silence is its own fault, whatever the caller's time limit.
In `RelayedExchangeTest`, a lost relay cost no measurable time. A silent one, one that trickles and one with a silent link cost 1.5 s each.

That missed a relay that can be called but cannot call. It kept saying that it was waiting, and a commit hung for 19 s, probably in a call to the store
that the caller took for slow. The harness showed it with `no_calls` and the grid forced. A caller that has waited 1.5 s now sends an echo the
same way (369188a), and the same six episodes then had a new job commit after 6.1 to 10.7 s.

With the grid forced on nine nodes, two runs of all faults had no violation in 81 and 99 committed jobs. A third, of link faults only and with one
runner, reported a stuck cluster under `large_packets`. There the node was left out after 7 s and a new job committed after 20, at a load
average of 126. But that job's data set was dropped under it on purpose, and the harness does not count such jobs.

`cut-links.sh slow-worker` showed nothing on the busy machine: calm jobs took longer than those with the fault, in a row and in a square.

A slow source also makes its relay look slow, and a second request would only add to its load. So one missing answer is asked for again only
when nothing at all arrives.

## An idle node

A local idle node's JVM took 1.8 to 2.2% of a core, of which 0.4 to 0.7 were the compilers. Two threads that only voters need woke 30 times a second, for 0.4%.
They now wake once a second on other nodes. On 300 real machines, before that, the JVM took 2% and the whole machine 9%. The rest was not traced.

Every connection used to send a keep-alive every 20 s. One for each neighbour is enough to hold its tunnel open, so spare connections cost little.

## In detail, as of release 0.6.0

### The grid

Members stand in rows, ordered by zone and name. A node calls its *neighbours*, the members of its row and its column,
directly. It reaches any other node through a *relay*, which is a neighbour of both. The two nodes span a rectangle, so either of its other corners can be the relay.

| members | shape | hops | a worker's peers |
| --- | --- | --- | --- |
| up to 256 | one row | 1 | all |
| more | a square | up to 2 | twice the square's side, 16 for its [copysets](../docs/architecture.md#the-store), and its three [gateways](../docs/architecture.md#scheduling) |

`-Devenmatch.directUpTo=N` in `EVENMATCH_JAVA_OPTS` on all nodes replaces the 256, and 0 always gives a square.
Raise the number where connections are cheap and bandwidth is scarce, since a relayed byte crosses the network twice. You can change it one node at a time,
because any node can relay, and nodes with different settings still work together.

A member that is down keeps its place. It does not relay, and in a cluster with gateways neither do the gateways and voters.
Their traffic goes by the other corner, spread over a whole column. A member that joins or is removed shifts the places after it.

| traffic | way |
| --- | --- |
| Partitions, for every stage of every kind of run | Each relay in the reader's row brings the answers of the sources in its column |
| Reads of stored files | From a holder that is a neighbour, or else through a relay |
| Copies of a task's own files | Direct, to its copysets |
| Files that are spread, as those of loads | Through a relay. Those over 16 MiB go direct. |
| Look-ups, scans, and the store's checks and repairs | Through a relay |
| Calls to the leader | Through a gateway |
| Probes of liveness | Each member probes the next, and sends an echo to its gateway or the leader, every 3 s (50 s at 1,000 nodes). The leader probes only voters, and members that are late or have failed twice. |

### Relays

A relay makes up to eight calls at a time for each request, and streams the answers back as they come. It buffers up to 256 KiB of each answer.
These buffers take at most 1/64 of its heap, and uploads take at most 1/32. A relay queues nothing, so a small read does not wait for a large one.
While a relay waits for a source, it tells the caller so twice a second.

| event | what the caller does |
| --- | --- |
| A relay fails, or says nothing for 3 s | Asks for what is missing by the other corner, and then directly. It avoids that relay for 10 s. |
| A relay cannot reach a source | Does the same for that source |
| A single call has waited for 1.5 s | Sends an echo the same way, and goes on to the next way if that fails |
| No byte of an input arrives for 1.5 s | Also asks for the open requests another way |
| A relay takes over 1.5 s, and three times as long as the others | Also asks for its missing answers by the other corners |
| A source is lost, or the attempt is taken back | Keeps what it has. The next attempt on that node fetches only the rest. |

In one row, a reader has up to eight requests open. In a square it keeps about 4 MiB on the way, judging by the answers so far,
and asks each relay for 512 KiB at a time. That keeps the nodes' queues short, so small calls pass a large exchange.

### Standing connections

Once the number of members has been steady for 2 s, a node connects to its neighbours and copysets, 40 of them a second.
It keeps one connection to each in a row, and three in a square. Further ones open as calls need them, and close after 9 minutes without use.

Between each two of these nodes, one connection sends a TCP keep-alive every 20 s, which holds a tunnel open. All others send one every 2 minutes.
A node that has gateways closes its connections to the voters, unless they are among these nodes.
