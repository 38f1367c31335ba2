# Balancing, and the expiry of dead members

All figures are single runs on four cores of a busy machine.

## Problem

In 0.5.0 the fullest of five nodes held 1.5 times the mean after a load, and the fullest of nine 2.6 times. [Spreading](repair-by-priority.md) mends loads, but after growing from 5 to 20 nodes the figure was 3.45.
Dead members counted for ever: 190 of them made a cluster of ten plan as one of 200, and three of them blocked a clean restart.

## Balancing

| option | verdict |
| --- | --- |
| Place every file by a hash of its name | A task's first copy could not stay on its node, and files of unequal size leave a small cluster uneven. Not built. |
| A move as a new command | Not needed. A fetch makes a fourth copy, and the existing trim is already safe against late and doubled orders. The leader only remembers which copy should go. |
| Move gently during jobs | Working files would distort the shares, and some would be moved just before they are deleted. No round starts in a run. |
| **Rounds from the fullest to the emptiest** | Chosen. Each move lowers the sum of the squared distances from the shares, so the moves end. |

`benchmarks/fleet.py grow` gives 1.03 after a load on five nodes. After growing to twenty it gives 1.05 within 12 s, and 1.06 after a job there.

Zones were harder than I expected. A test with random layouts, and a table of 1,000 members, rejected four versions. The figures are the fullest node over its share.

| version | fault |
| --- | --- |
| Only to nodes below their share (938dbf1a) | 1.28 with two zones. A node held only files of which it had its zone's one copy, and the nodes with room were in the other zone. |
| And detours through nodes that have their share | At 1,000 members each idle search cost 150 to 170 ms. Trying the own zone first cured that. |
| Own zone first | 1.81, and 1.37 with detours only in the own zone |
| Four kinds of round | 1.37 at seed 1,594. Taking the 16 targets from each zone in turn cured that. |
| Chosen (fc016661) | Under 1.25 on 2,000 seeds |

On a table of 500,000 files, growing from 900 to 1,000 members moved 9.3% of the bytes in 66 rounds. The longest step took 80 ms of the leader's processor time, and an idle search 8 ms.
The distinct lists of holders grew from 3,863 to 8,560, which makes it about twice as likely that three machines lost at once share a file. Files with the same holders move together to keep that number down.

Manifests name the holders of their files as they were. After a move, each read would ask three wrong nodes and then the leader, so readers now remember where they found a file.
Tasks are still placed by the old names, and so read such files over the network.

## Expiry

| question | answer |
| --- | --- |
| A new id on return, as after a wipe? | No. A node that was only paused is running, and all its services hold the id. |
| Then what stops a report of copies from before the expiry? | Reports are numbered. A new ledger starts above every number that an expired node has used, which takes one number for all nodes. |
| Why 10 s, where other systems wait minutes? | Healing starts after 5 s and is the real cost. Expiry after it deletes nothing, so a wrong expiry costs one join and one reading of the node's disk. |
| Down, or silent? | Silent. A node that is down for its disk or its links still sends heartbeats, and would expire and join in turns. |
| Forget expired nodes at once? | Then `cluster remove` of a dead node would fail, a drained node would return undrained, and nobody would call a node whose seeds are gone. The last 1,000 are kept. |

For restarts, an expired member is like a node that joined after the log's end. It can have become a voter only through entries that a majority of the log's voters stored, so the rule on rolled-back disks covers it.

The simulation expires members at the first suspicion, with commands that arrive late and twice.

In `benchmarks/fleet.py expiry --scale 0.00003`, three of eight nodes each expired 10 to 11 s after their death. The other five then restarted by themselves,
the three returned with their old disks, and the results were exact. In another run, 190 joins of nodes that never ran were logged beside ten live nodes. The last of them expired 10 s later.

## In detail, as of release 0.6.0

### Balancing

The leader evens out the stored bytes by itself, as after a load or when nodes join. Each live node has a *share* of the bytes. The shares are as equal as the zones allow.
Files move when a node is further from its share than 10% and 128 KiB.

- A move is a fetch and then the deletion of a spare copy. The old copy goes only after the log counts the new copy, and the three that stay have been verified. No move leaves a file in fewer zones.
- A file moves only if that brings both nodes' bytes closer together, so files never move back and forth. A few large files can therefore leave a small cluster uneven.
- A round gives a node about 64 MiB at most. No round starts while a job runs or other copies are being made. Beside a load, moves of large files take only a quarter of the time.
- A node takes no more once its free space is less than both its share and the giving node's free space.

A reader that finds a file gone from the holders that it knew asks the log once, and remembers the answer.
