# One failure detector, which overload does not mislead

## Problem

On [1,000 machines](the-night-with-a-matrix.md) live nodes were marked down 15 times during `entities`. Only the leader's log was kept, so the causes below
come from its times and from the code.

- **Ten markings named no link, and all ended within 2.2 s.** A member that was 0.4 s late got a bare probe every half second, each limited to 1 s, and
  three failures meant down. In a grid the leader has no warm tunnel to a member, and a cold one takes seconds. So 2.4 s of lateness was enough, not the intended 5,
  and a heartbeat did not undo it.
- **Five followed reports of dead links, and three of those hit the reporter.** A reporter counted its 20 rounds while the other end was away, and TCP's back-off kept the
  echo hanging after it was back. The leader looked only at the last 2 s, and a tie went against the first to complain.

Why the first node stopped answering for seconds is still unknown.

With 100 local nodes on 15 cores, `cluster status` had once shown 79 up. That did not repeat at 4803076: all 100 stayed up for 45 s, and 40 nodes on four cores did for 85 s.
Starving processes on purpose does give the symptom, as the fixed 5 s of silence then runs out. That run's logs are gone, so it is the likely cause and no more.

## The design

`FailureDetector` has a clock passed in and does no I/O. A member is starting, alive, suspect or down, and may be left out for its links.

| rule | against |
| --- | --- |
| A late member is called directly, and is down only if that call fails too, or its port refuses | A starved gateway, and cold tunnels |
| Time-outs grow by twice the lateness of the third latest member, up to 15 s, and shrink within half a minute | Load on all, or on the leader. Two real failures cannot stretch them. |
| A node reports for how long an echo has failed, and the leader counts only time in which both ends were punctual | Reports about a node that was away |
| Younger reports count when the culprit is chosen | Blaming the first reporter |
| The leader's probes are links like any other, and must fail throughout the same time-out | Three quick probes |

| option | verdict |
| --- | --- |
| Longer fixed time-outs | Every real failure pays for them. Not built. |
| Suspend judgement while the processor is busy | On a shared machine it always is, and a half-cut node would stay for ever. Not built. |
| Probes through other members, as in SWIM | They would use warm tunnels, but the leader must first reach those members. Not built. |
| A phi-accrual detector for each member | It learns only from that member's past, and load comes to all at once. Not built. |

The price: a silent machine is down after about 6 s, like a paused one, where the probes took 3. Three or more that fall silent together take up to 15 s longer.

## Starved on purpose

The 11 nodes of 16 that did not vote ran for 60 s at the lowest priority on one core, beside busy loops. An idle node needs about 1.2% of a core. Each cell is one run's markings as down.

| busy loops | a node's share of the core, by the weights | 4803076 | now |
| --- | --- | --- | --- |
| 1 | 1.3% | 43 | 3 |
| 3 | 0.5% | 31 | 11 |
| 8 | 0.2% | 25 | 14 and 16 |

The time-outs stop growing at about 20 s, so a node that does not run for that long still counts as down. In the run with 14 the lead also changed once, at a load average over 100. We did not keep its logs.

## What the tests found

`FailureDetectorTest` drives up to 1,000 simulated members in about 3 s. It showed that the last two members to find a new leader got no time at all, and
that a member was readmitted if its own report was a second younger than its accuser's. Reading the code showed a third fault, which a test then confirmed:
a leader with more checks due than it starts took one lost probe for a minute of failure.

In the harness, the first version missed the limit of 25 s once, under a slow leader at a load average over 100. The new leader had given the old one
the full 4 s to prove slow. It now gets 1 s. The same seed then had a new job commit after 10.9 s, on a less busy machine.

The three classes have 870 lines, where the five before had 781. We had hoped for fewer. A node's choice of gateway (`Detours`) stayed apart, as it judges no member.

## Idle traffic

Heartbeats are held without a thread, and their period reaches 2.5 s at 500 nodes instead of 1,000. A node checks its next hop every 50 s at 1,000 nodes, not every 6.
Only one of two neighbours sends keep-alives, nodes with gateways close their connections to the voters, and two threads sleep until they are needed.

On 25 local nodes in a forced grid, packets fell only from 19.3 to 18.1 a second for each node, as most of this starts at 200 nodes. Wake-ups fell from 71 to 47 a second,
10 of them by a change elsewhere. On 300 real machines an idle node then took 3.2% of its machine, from 9%. The changes were not measured apart.

Letting idle tunnels close would save the rest of their cost, but the first job would wait for them. It was not built.
