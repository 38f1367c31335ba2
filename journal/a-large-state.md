# A large state stays off the log's path

## The problem

One lock guards the replicated state. The log, every look-up and every step of a round need it. Several duties encoded the whole state under that lock, which nobody had timed beyond a few thousand files.
Under `follow` a compaction, and so a checkpoint, comes every few seconds.

`StateCosts` in the tests builds a state like that of 900 million MARC records: 210 nodes, 400,000 files, 8,000 batches of 4,000 sources and 50,000 answers. It is 94 MB of CBOR, and 20 MB compressed.
It runs each duty five times, while another thread keeps asking for the lock. These are milliseconds on shared cores of a busy machine, with one process for each column, so only the large differences count.

| duty | before: locked | after: in all; locked |
| --- | --- | --- |
| a checkpoint, or a Raft snapshot | 2,766-3,205 | 3,359-3,750; **28-61** |
| a new leader's first load, which measured the state twice | 5,834-8,659 | 0-5; **0-2** |
| a commit's list of files after two losses | 418-691 | 74-148; 74-147 |
| a plan of healing | 75-371 | 113-264; 27-38 |
| releasing a batch, not changed | 66-91 | 38-56; 37-56 |
| one node's audit | 12-35 | 6-9; 5-9 |
| the status; a commit's check; a survey for moves | 0-22 | 0-16 |
| the heap, MB | 211 | 172 |

Heartbeats carry only the members, and the state goes to no node but the five voters and a checkpoint's holders. So there was no fan-out to cut.

## Options

| option | verdict |
| --- | --- |
| A follower encodes the checkpoints | The leader's own snapshots would still stop it, and a follower that is encoding takes over late. Not built. |
| A second copy of the state that applies the log late | Twice the heap. Not built. |
| Persistent collections in all tables | Every command would pay, and every table change. Not built. |
| A typed `copy()` of each table | A forgotten field would be lost in silence. Not built. |
| Record the serializer's tokens under the lock, and let the five large collections stand in them as shallow copies (`Frozen`) | Chosen. A new field is right without any thought, and at worst slow. |

Field names are numbered in the order in which a document has them. A staged batch, recorded at once, would have taken numbers that belong to the lists before it, so that serializer waits its turn too.

## What else changed

- Ratis applies no entry while it asks for a snapshot. A state of 30,000 items or more is only frozen in that call, and a later call stores it. Storing stays on Ratis's thread, so it cannot race an arriving snapshot.
- Each voter notes the state's size when it encodes or decodes it, and a snapshot follows at the latest after 32 MiB of commands. So a leader with over 2 GiB of heap need not measure.
- Encoding still takes a core for 3 s. So checkpoints rest 0.1 ms for each file, or 39 s here, and garbage waits as long.
- Audits are spaced so that the leader lists 50,000 copies a second: one every 24 s for a node here, not every 6.
- Files are indexed by their set of holders, which replaced four entries in sets by one.

## A full cluster's backup

A full state is over its limit, since it is measured only now and then and still takes commits and removals. A restore took no more than the limit.
Refusing loads earlier would have lowered a documented limit, and a larger limit for all would let a larger cluster's backup fill the heap. A restore now takes up to twice the limit if the backup's own nodes were no larger.

## What is left

- No real cluster has run with such a state. A unit test takes a large snapshot through Ratis while it writes.
- A backup still copies the state under the lock, for about 3 s at this size.
- A new voter needs 4 to 6 s to decode the state, and cannot lead before that.
- The state is still outside the memory budget.
