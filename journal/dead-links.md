# A node that cannot reach some of the others is left out

## Problem

With the leader dead and a second node X cut off from two of the other three, the fault harness saw no
job commit for 40 s. The three others were a majority, and enough for three copies.

`benchmarks/cut-links.sh` sets the fault up exactly. It ran on four cores of a shared machine. Each cell
has the seconds of two small jobs, the first started with the fault.

| fault | before | leaving X out | and the election fixed |
| --- | --- | --- | --- |
| none | 4.6, 3.0 | 5.0, 2.9 | 5.9, 3.7 |
| two followers lose each other | 7.5, 4.6 | 7.8, 2.9 | 5.5, 4.6 |
| a follower dead, X cut off | 40.7, 40.6 | 9.1, 2.1 | 11.0, 1.9 |
| the leader dead, X cut off | neither commits in 90 | none in 90, then 31.9 | 7.3 to 14.4, then 1.5 to 2.5, in six tries |

The first guess was one cause, in the exchange. The third column showed a second.

## The exchange

The leader judged nodes only by its own links to them. If it heard everyone, all got tasks, and each
fetch over a dead link hung for three times 20 s. A second attempt elsewhere rescued some tasks by luck.

| option | why not |
| --- | --- |
| Relay calls through a third node | It keeps X working, but every call and stream needs a second path, for a rare fault. Not built. |
| Shorter time-outs on fetches | A busy core looks the same, and the retry may take the same link. Not built. |
| All nodes probe all others | A million probes a round at 1,000 nodes. Not built. |
| Probe only peers whose calls hang, and count nodes as down | Chosen. The store, the scheduler and the status already act on "down". |

A probe is a bare connection, which a busy or paused peer's kernel still accepts. Heartbeats carry the
failures, and the leader greedily picks the nodes that cover all dead links.

A wrong choice costs remade partitions and balance, so there are three guards. A link counts only while
both ends send heartbeats on time: otherwise the one node that had called two dead machines would be
taken for the culprit. It must last 2 s at the leader, which outlasts complaints from a healed partition.
And a large cluster needs up to 20 failed probes, because there a first packet can take seconds.

## The election

When the leader's port refuses, a voter stands at once, which saves the 4 to 5 s time-out. That call into
Ratis skips the pre-vote, and Ratis repeats an election that times out, still without a pre-vote. X stood,
and every 4.5 s took the vote of the one node that it could reach. The others needed that vote. The term
had reached 28 before one of them won, and X then deposed it.

Now a voter stands early only if a majority accepts its probes, and withdraws if an election times out.
The 14 s cases probably wait for the ordinary time-out, then elect the node that hears X.

## In detail, as of release 0.6.0

### The network

In each of these cases, fix the network.

| failure | what the cluster does |
| --- | --- |
| A node can call out but cannot be called, as with a wrong `advertise` setting | Counts it as down after about 8 s (20 to 70 s at 1,000 nodes). |
| Two nodes cannot reach each other, but the leader hears both | Counts as down the fewest nodes that explain all dead links, but keeps at least three nodes. That takes about 6 s (23 s from 320 nodes on) after a call hangs, if both nodes send their heartbeats on time. The leader's log names the links. |
| A link drops large packets, as with a wrong MTU | Counts the node as down after 5 to 10 s (from 320 nodes on, about 23 s after it gets work). |
| A link is slow | Counts the node as down if its round trips take over 1 s. On Linux, the limit for a quiet link is 0.4 s, rising to 1 s between 200 and 500 nodes. If most nodes are slow, round trips of up to 4 s are accepted. |
| The leader has any of these faults | Hands the lead to another voter, after two heartbeats without prompt contact with most voters or most nodes. The leader stays if no voter is better connected. On seven nodes, a job commits again after 5 to 20 s. |
