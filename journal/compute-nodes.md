# Compute nodes are members without copies or votes

## Problem

Every node of 0.5.0 held copies and could vote. Machines that were borrowed for a night caused healing as they left, and three that left together could lose files.
Dead members also counted in planning: with 190 of 200 dead, two of the ten live nodes computed.

## Decisions

The rejected options were reasoned about, and not built.

| question | choice | rejected |
| --- | --- | --- |
| Are compute nodes in the log? | Yes, with a role, so that views, gateways and the grid work unchanged. | A list in the leader's memory, which would be a second kind of membership. |
| What stays of one that left? | Nothing. No file names it, so its id may come back. | Tombstones, a thousand a night. The scheduler kept every worker of its term too, and no longer does. |
| May one vouch for restarting voters? | No. It may have been cut off with them. It may still object, if it has seen a later entry. | Ignoring it wholly, which discards proof of a loss. |
| Who counts as down for a dead link? | The compute node. | The end with the most dead links, by which a rack of cheap machines could put a storage node out. |
| Where do transfers wait? | On the compute nodes. | On the storage nodes, where each waiting call holds a connection, and looks like a lagging disk after 2 s. |
| What of a joiner with a small heap? | It works, and a task that runs out of memory moves to a larger heap. Before, that failed the job. | Barring every heap below the planned one, which would bar most cheap machines. |
| Do dead members count in the cluster's size? | Up to a tenth of the live ones. | Not at all, since one restart among 200 nodes would then dissolve the gateways. |

## Measurements

`benchmarks/spot.py churn vanish --memory 1g` ran five storage nodes and ten compute nodes, with a core each. Every result was exact.
The host was short of processors, and my time limit cut all three runs off, so there are few samples.

| scenario | scale | calm, s | disturbed, s | ratio |
| --- | --- | --- | --- | --- |
| Two of ten are replaced 5 s into the job | 0.01 | 9.6 | 10.7 | 1.11 |
| All ten are killed at 30% of the match | 0.006 | 11.9, 9.5, 7.7 | 11.6, 13.7, 10.1 | 0.97, 1.44, 1.31 |
| Ten start 1 s into a job on the five | 0.006 | 16.5 | 20.1 | 1.22 |

The job with churn was too short to meet a second replacement. On four shared cores at scale 0.002 it took 8.1 s against 8.0 s, with nothing to heal.
There, a job whose compute nodes all fell silent took 36.9 s against 13.1 s, as the leader suspects itself when many members are late at once.

I expected joiners to shorten a job. They scored 78% of the pairs, and yet that job took longer. Ten cold nodes beside five cold ones took 16.1 s
for the same job, so cold code is the probable cause, perhaps with the cap of 1.24, which one joiner reached. I did not trace it.
Whether a joiner should take costly tasks before it is warm is open, and so is the gain in a job of minutes.

## Down is not dead

The first version forgot every compute node that had counted as down for ten seconds. A node with a wrong `advertise` address still sends heartbeats, so it joined again at once, and the leader had lost its verdict on the links.
Beside five storage nodes, such a node was up for 4 to 5 s in every 16 s, and jobs gave it tasks that had to run again. A node must now be silent too, as a storage node must.
The same node then stayed down for the 45 s until another node took its address. Both are single runs on a busy machine.

## One duty for all dead members

Compute nodes had a duty of their own, which forgot each after ten seconds. Above 256 members, that gave most nodes new neighbours in the middle of a job.
`MemberExpiry` now serves both roles. Its ten minutes of patience alone would only have put each change off, so all the dead go together once the first is due.
The few survivors of a mass loss do not wait. A node that joins still moves the grid. Lasting places would mend that, and were not built.

## A herd

`benchmarks/spot.py herd` froze all compute nodes in one job, woke them together in the next, and killed them in a third. Each column is one run on four cores of a busy machine, and every result was exact.
The second had a grid and three gateways, by `-Devenmatch.directUpTo=20 -Devenmatch.gateways=3`, and so many compute nodes that the storage nodes took no tasks beside them.

| seconds | 40 compute nodes, scale 0.002 | 52, scale 0.003 |
| --- | --- | --- |
| First job, cold | 74 | 111 |
| All fall silent | 41 | 59 |
| All join | 8 | 26 |
| All are killed | 16 | 32 |
| The five storage nodes alone | 7 | 11 |

The times say little, as more nodes brought no more cores. Reading the code for a thousand compute nodes found no wrong answer, but three costs:

- After a mass loss, tasks wait up to 30 s. The leader probes ten nodes a second, and suspects itself when many are late.
- A save that lags for 2 s starts a further copy. If all five disks are overloaded, that adds up to two thirds to their load.
- Storage nodes that do not vote send their heartbeats through gateways, which are mostly compute nodes. They may count as down for a moment when those vanish.
