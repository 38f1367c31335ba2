# One cluster id for each history

## The problem

Up to 0.5.0 a cluster kept its id for life. A forced recovery, a move and a restored copy all had to be told apart by inference:
a generation whose voters mostly had new addresses was *moved*, a node followed a move if most of its seeds led there, and clients carried the latest move in a header.
Each patch had an exception that needed the next. Some thirty notes under `bugs/` concern copies, moves and seeds, and five known issues were left. Two losses could still be reproduced:

- Four of five voters were killed and the fifth was recovered. The four restarted alone, confirmed a load through the same connection file, and lost it when the two sides met.
- A backup was started on two new addresses and one of the running original's. A `drop` through the copy's connection file removed the original's data set.

The missing fact is whether these folders are the cluster or a copy of it. Only the operator knows that.
[The first fix](bugs/restored-copy-acts-on-the-original.md) rejected a new id, because a cluster that really moves would have to hand out connection files. That guess about the cost was wrong: the inference cost far more.

## The rule

A forced recovery and a restore draw a new id, as etcd's restore does. Voters restart by themselves only at their logged addresses. Nothing merges without a command.

## Choices on the way

These were settled by argument and by tests of the cases, not by building each.

**Where the id is checked.** Calls for elections and checkpoints compared ids, and the store compared moves, but commands to the leader compared nothing.
After a recovery the survivor usually leads at an address that the old nodes know, so a paused worker would have passed the old cluster's commands to the new leader.
Adding the id to each request type would repeat that mistake with the next type. So a connection's greeting names the caller's versions and id, is repeated when the id changes, and the server checks every call (`NodeGate`).
That adds no bytes to a call, and it replaced the matching of error texts that told releases apart.

**How a cut-off recovery is finished.**

| option | why not |
| --- | --- |
| Write the new id to the connection file first | A recovery that then fails, while the voters return by themselves, leaves a file that reaches nothing. |
| Reuse the id in the repeat | The first attempt may have started a generation on a node that is now off. Two histories would share the id. |
| Keep a list of former ids in each folder | A worker that took the id of an abandoned attempt is in nobody's list, and is stranded. |
| **Put the order into the id** | Chosen. |

A recovered id is the cluster's first 16 digits, the number of the forced generation, and random digits. Any two ids then show whether one replaces the other.
One write of the file `identity` both moves a node and disowns its older logs. A restore draws all digits anew, so a copy's recovery can never claim the original's nodes.
For the same reason a forced recovery refuses voters that have changed their addresses: they may be a copy that skipped the restore.

**Nodes that missed the recovery.** Emptying them is simplest, but they may hold a file's only copies.
Letting them follow by themselves, as 0.5.0 did, is the merge that lost data. Letting only workers follow still takes files from old voters that kept running behind a partition.
So they wait, and a repeated `cluster recover` takes them in. It leaves out a node that has a leader, or that has followed a generation from which the recovered cluster does not descend.
The price is one more command, which the fault harness now runs too.

The first version had the operator name such a node with `--node` if no list had it. That failed a reproduction script: a running worker that had joined after the survivor's log ended
had not yet called a seed when the recovery began, so it was left out although nothing was wrong with it. Now nodes report the callers that still have a replaced id, and a forced recovery lasts at least 8 s, in which such a worker calls. The option went.

**Clients with the old id.** A client takes 421 for one misplaced machine, and tries others until its patience ends. The fault harness showed the cost: a `run` that was waiting during the recovery
spent its 90 s on nodes that would never serve it, and no new job committed meanwhile. A node whose id replaces the client's now says so, and the command ends at once. It exits 3, not 2, because its earlier requests may have been kept.

**Restoring offline.** An online step would be one command for a thousand machines, but the copied nodes would run under the original's id until then, and one of them on an old address is enough for the loss above.
The folder records its newest generation at the restore. Only logs up to that one may start at other addresses, so the permission expires with the first start and needs no clearing.

**A seed of another cluster** used to stop a starting node. A copy now counts as another cluster, so a drill on one borrowed machine would have stopped the original's nodes at their next start. A node now stops only if all its seeds are foreign.

## What a first attempt to break it found

Each of these was reproduced, and then mended in the rule.

**The repeat merged after all.** Old voters that kept running behind a partition stay in their generation, so they looked like nodes that had merely missed the recovery. The repeat took them in, and their confirmed loads went in silence.
No node can tell whether an entry came before the recovery or after it, but each can tell whether the recovered log lacks it.

| option | verdict |
| --- | --- |
| Compare the entries' times with the recovery's | A guess from two clocks. Not built. |
| Demand `--discard` for every late node | The option would be typed every time, and warn of nothing. Not built. |
| Compare the ends of the logs by index | A leader that is cut off appends entries in vain, so its log can be longer than one that confirmed more. |
| Compare by index and term, and demand `--discard` if any late node is ahead | Chosen. The ancestry now keeps the term at which a generation left its ancestor's log. |

One node that is ahead keeps all late nodes out, because a worker without a log may hold the files of those loads.

**Recovering the old side redirected production.** To export from the old side, the operator recovers it through an old connection file. That id is later than the first recovery's, so it "replaced" it,
and the command rewrote `cluster.yaml` beside the old file. The order of two ids says nothing of which side is in use. A file now follows only if it names the cluster that was recovered.

**A copy took a node of its original.** A restored leader keeps calling the members that the backup lacks, at the original's addresses. An emptied node there joined the copy while its own seeds had no leader.
A log's addresses may be stale, but seeds are the operator's word. So an empty node now takes its cluster only from one of its seeds, or from a node that lists it as a seed.

## What has no fix

Four voters cannot tell a dead fifth from a recovered one, so an old connection file still reaches the old cluster. A folder put back at its own address without the step is a rolled-back disk. [Guarantees](../docs/guarantees.md#what-an-id-cannot-tell) states both.
