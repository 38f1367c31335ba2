# A node's start and end

## Problem

Five nodes were restarted one at a time, each on a new IP address under its old name, and each once `/ready` answered 200. That is what a StatefulSet does.
Release 0.7.0 lost the voters' majority at the third node in three of three runs, and look-ups stopped for 15 to 21 s. There were three causes:

- A restarted voter gets a new Raft id from the leader, but was ready before it had one.
- Java keeps a name's address for 30 s, so the leader called the old, silent address.
- SIGTERM was a crash. The leader's cost an election, and any node's cost its tasks and requests.

## Decisions

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who says that a node is ready? | The leader, in one call (`Readiness`). It knows the settled voters, who has caught up, and whether the node has compared its disk with the table. | The node's own view: a voter is listed by name, also while only its dead process has the seat. The name alone misleads the leader too, since the old Raft id counts as heard for 4 s. So the node sends the id that it runs. |
| Does a node turn unready again when votes move? | No. Readiness is reached once. | Then one lost voter could make all pods unready. |
| How does a stop reach the others? | As a phase in the heartbeat, and so in the view. One flag, `Peer.avoided`, keeps the lead, tasks, reads and new copies away from a leaving node and from a slow one. | A drain in the log: it needs a leader and a majority, moves all files, and must be undone after the start. |
| How long do a stopped node's copies count? | Until a time that travels in the view. | A timer on each leader would start again with every election. |
| Names | A cache of 1 s, whose last answer serves while the name server fails. A socket that has waited 1.1 s has its peer's name looked up, and is closed if the address has gone. | The short cache alone: a call that had dialled the old address would still wait for up to 30 s, and hold back further announcements to that node. |
| The signal | A shutdown hook that ends in `halt(0)`. Each step has a limit that counts from the signal. | Closing all services in order: a crash is safe anyway, and stopping Ratis can hang for 20 s. |

A first version let any process rest after SIGTERM. But a process that is stopped during its start has not checked its disk, which may be an old one. It now ends as `ENDED`, which starts no rest.

When all nodes get the signal together, nobody can take over, so none waits for a successor or for its partitions to be read.

## Results

The same roll, with three readers and one loader. All five nodes and the clients shared four cores of a busy machine.

| | longest gap in look-ups | in loads |
| --- | --- | --- |
| 0.7.0, three runs | 15 to 21 s | |
| now, each run | 1.0, 0.6 and 0.5 s | 1.9, 1.9 and 2.2 s |

No run lost the majority or gave a wrong answer. A follower stopped in about 70 ms. The longest gap is the leader's hand-over: in the second run 0.7 s passed from the request until the old leader had stepped down, and 0.15 s more until all knew the new one.
In a roll the successor has just been restarted, so it runs the election and the leader's start on cold code.

Under 300 look-ups, 10 `match` requests and 4 loads a second, with jobs beside them, SIGTERM to the leader left a longest gap of 0.4 s in look-ups and 2.8 s in loads. To another voter it left 0.1 s and 1.0 s.
That is one run, on 50,000 records and the same four cores. All of its 53,000 answers were right.

## What still stands in the way

- Loads wait 2 to 3 s when the leader stops. Ratis refuses entries for the whole hand-over, and the retries back off; the rest is not traced.
- A leaving node waits up to 12 s for its partitions to be read, and does not copy them away. A long job makes them again.
- The name server of Kubernetes has a cache of its own, which these runs lack. It delays a node's return, and so the roll, but not the others' service.

## A load that was sent twice

`RollingUpgradeIT` failed once on a busy machine: a load that was under way at SIGTERM was sent again. We suspected the client's watchdog, which leaves an unready node after 6 s.
The watchdog was right to suspect, but the rule was another one. A call under two seconds old leaves at the **first** refusal of `/ready`, if other nodes are known.
The test writes at second 0, signals at 1 and writes again just after 2, and the watchdog asks just after 2. So it passed only while its second write beat one TLS handshake.
We read this from the code, as the failure's log was gone, and then had a unit test fail in just that way.

| option | verdict |
| --- | --- |
| A longer grace, or none of the early leaving | Every call at a cut-off node would wait longer, and a long load would still be left. |
| Stay ready while stopping | Load balancers would go on sending. |
| The node says in a header that it is stopping, and a caller then stays | Chosen, in both clients. The wait is bounded, as the node exits within 25 s. A client with under 12 s of patience still leaves. |

The node had a fault of the same kind: it gave its requests up after 3 s without a leader, which a slow election also takes. It now does so only if most voters do not answer.
