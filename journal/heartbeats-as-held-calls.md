# Heartbeats are calls that the leader holds

## Problem

Every node needs the list of members and who is up. At 1,000 nodes that list has to reach 1,000
nodes through one core, deaths should be known in 2 to 3 s, and a busy core must not look dead.

## Decisions

- **The leader holds each heartbeat** for a period, or until the view changes. News then spreads at
  once, and a dead leader breaks every node's call at once.
- **A view is named by a hash of its content.** Version numbers restart with each leader, which would
  mean a whole view to every node at each failover. With hashes, a new leader sends differences from
  the view that it had as a follower. It also inherits who was up.
- **Only a refused connection is quick.** A node 0.4 s late is probed with a bare TCP connection,
  which the kernel answers however busy the process is. Silence alone needs 5 s, counted on a clock
  that stops while the leader is paused.
- **The same test speeds up elections.** Raft's timeouts are 1.5 to 2.5 s, to ride out collections.
  When the leader's port refuses, the live voters stand for election 300 ms apart.
- **The leader calls silent members**, so a node whose seeds are all gone is found again. That made
  a stored list of peers unnecessary.

The fault test found a gap between the two directions. A leader that could call out but not be
called kept Raft content, while it marked everyone else down. It now asks the voters whether their
heartbeats get through, and hands over the lead if most say no. A worker in the same plight stayed
up and stalled jobs, so the leader also probes every member once in three periods.

## Measurements

`MembershipBenchmark` joins 1,000 heartbeat-only members to five real one-thread voters. All runs
shared 32 cores with a load average of 125 to 140, the leader was not pinned to a core, and the
members shared one process, so the figures are rough.

| held on | all see all | leader CPU when calm | first write after killing the leader | all know of the death |
| --- | --- | --- | --- | --- |
| one latch | 18.1 s | 0.47 to 0.53 cores | 2.6 s | 2.8 s |
| one latch, profiled | 11.3 s | 0.52 to 0.60 | 2.1 s | 2.2 s |
| a future each | 14.7 s | 0.41 to 0.46 | 3.6 s | 4.1 s |

The first version held all calls on one future, once a second, and its leader used 0.74 cores. A
fifth of that was each time-out scanning the other waiters. A latch was a wrong guess: it scans its
queue too. Each call now has its own future, and the period grows so that the leader hears about 400
calls a second at most. Fanning in came later, through [gateways](gateways.md).

A young generation of 1.2 GB paused a one-core leader for 0.5 to 0.9 s, and once for 4.6 s, which
cost it the lead. It is now 320 MiB a thread. The effect of that on job time was not measured.
