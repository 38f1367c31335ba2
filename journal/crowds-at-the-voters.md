# Waiting nodes leave the voters alone

## Problem

Two starts of [1,000 one-core machines](the-night-on-real-machines.md) went badly. In one, `cluster create` took 95 s, 32 of
them without an election. In the other, the leader lost its seat when all nodes began to load. Reading the code showed two crowds.

- A node that had not joined asked five seeds at once, and each again as soon as it answered, which is after 1 s.
  That is about 900 calls a second for each seed. I had expected a TLS handshake for every call, but the connections are kept.
- A slow leader looks to a node like a failed gateway. All nodes went through their three gateways in step, and 4.5 s later
  they all called the leader directly, and asked the other voters for a new one.

## Options

| crowd | option | verdict |
| --- | --- | --- |
| start | A busy seed holds calls for longer | Not built. It leaves all the handshakes at the start, and sends everyone to the new leader at once. |
| start | One seed at a time, with a growing, random pause | Chosen. There is no pause in the first 10 s, so a small cluster is not delayed. Later it grows from 1.5–3 s to 3–6 s. |
| slow leader | A random wait before the direct route | Not built. A node whose gateways are really gone would count as down meanwhile. |
| slow leader | Go direct if the gateways are silent, and otherwise by lot | Chosen. The lot lets about 50 nodes through, and twice as many each round, in case the gateways answer but cannot reach the leader. |

## Measured

A one-off program ran five real voters on two cores, and 600 nodes with only the real `Heartbeat` in one process on four others.
The nodes waited 30 s before the cluster was created. Once all were up, all voters were paused for 9 s. Two runs of each, on a shared machine:

| | before | after |
| --- | --- | --- |
| A seed's share of a core, in the first 10 s | 0.25, 0.22 | 0.18, 0.17 |
| The same, from 20 to 30 s | 0.11, 0.11 | 0.04, 0.03 |
| Seconds from `create` to a leader | 13.3, 10.6 | 8.1, 8.3 |
| Seconds until all nodes are up | 16.1, 14.6 | 14.0, 14.5 |
| Nodes that went direct for the pause | 594, 594 | 74, 69 |
| Seconds after the pause until all are in contact | 6.7, 5.7 | 5.6, 5.7 |

With 1,000 nodes and the voters on three cores, all were up after 25.0 s before and 16.7 s after. That was one run each,
and the program ran out of file descriptors in both, so it proves little.

A local `cluster start` on six cores is unchanged: 5.1 to 5.4 s before and 5.0 to 5.7 s after for five nodes, 8.5 to 9.4 s and 8.0 to 8.8 s for twelve.

Loopback packets are nearly free, and neither failure of the real runs appeared here. So this shows less load, and not that those failures are gone.
The price is that a node that has waited long finds a new leader up to 6 s later, and as much again for each dead seed that it tries.
