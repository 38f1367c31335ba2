# Small loads

## The problem

A catalogue that is never closed gets loads of one to ten records all day, 400 a second at the target, and many go into one busy source.
Each such load took the way of a dump:

| step | cost |
| --- | --- |
| Reading and checking the position, opening the upload, fetching the source's batches, confirming | five log entries, as a query waited for an entry too |
| A segment and an index | two files, so six synced copies |
| The receipt's counts | reads in every batch of the source, and again whenever a rival got in first. Beyond 100 batches there were no counts. |
| Being overtaken | two more entries, one with the whole batch |

Each load also left a batch until the sources had one each to merge, and nine bytes of its key for good.

## Options

| option | verdict |
| --- | --- |
| Each node bundles its own loads | Five nodes still race for a busy source, and recount for each other. Not built. |
| Records inside the log entry | No file, but [every voter's heap](compaction.md) and every snapshot would hold records. Not built. |
| A node for each source, by a hash | No race either, but a group for each node, a hand-over when nodes fail, and a query for the source's batches. Not built. |
| Merging a source's tail into each group's file | Batches would never pile up, but each group would unpack and pack originals again, and hide from the next job what is new. Not built. |
| The leader orders, counts and stores all small loads | Chosen. It has the state, so counting asks nobody, and loads cannot race. |

## The design

1. The node that is asked parses the request in memory, and sends the leader a pack of a segment and an index (`SmallLoads`).
2. All loads that came while the last group was saved form the next (`LoadQueue`). The leader saves their packs as one file, and counts them meanwhile, each on top of those before it (`GroupCounter`).
3. One entry adds them all, and opens the next group's upload (`ConfirmGroup`). It leaves out a source that something else has changed since, and those loads join the next group.
4. A load that meets anything unusual has changed nothing, and is loaded alone. So refusals, untitled records and full disks keep their one implementation.

The leader remembers the hashes of recent small batches. A load so opens only the indexes that may have its ids: the dump's, and those of a few merges.
Every query now [confirms the lead without an entry](look-ups-without-the-log.md).

### Order within a group

Two loads with one position may be a request that was given up, and its client's next. Disjoint ids do not make them commute, since `undo` takes back the later one.
So the rule of [positions](changes-in-order.md) holds inside a group too, and one of the two is overtaken. That costs no file and no entry: the load waits in the leader's memory, and keeps the position at which it began.
A group is sorted by those positions, so all confirmed loads pass, and one newcomer of each source.

### Turns

A stream of quick loads can overtake a slow client for ever, and spoil every count of a dump. That is the likely cause of 12 failures among 500 loads on 500 machines, which were never reproduced.
A change that is overtaken again, or counted three times, now gets a turn (`ChangeTurns`). Later changes of its source wait, for at most two seconds after its last sign of life.
A turn is only a hint in the leader's memory. In the log it would need a clock, or a dead client would close a source for a minute.

### Keys

No bounded memory can refuse every old key and take every new one, unless the key tells its age.

| option | verdict |
| --- | --- |
| Judge by the request's position | A script that repeats yesterday's key with a new position would be applied twice. |
| Keys with a time, as UUID version 7 | A client whose clock is two minutes slow would be refused on a busy day. |
| Keys that state a position | Chosen. A forgotten one only raises a horizon. Any other key leaves its hash, as before. |

A key below the horizon still passes if its source has not changed since. The age is checked when an upload opens, so a long load is not refused at its end.

### What a job sees

`ChangesBetween` gives the batches that came between two snapshots, from an index by position. A merged batch notes the first and last change that it stands for.
A merge before the earlier snapshot is no change, and one after it is a load. No merge crosses the snapshot of the last job or of a running one. A source with a dump or an undo is compared whole.
Marking sources as rewritten would have been simpler, but a replay must get the same answer, and marks move on.

## What failed

The first version ("Save small loads in groups, with one file and one log entry") collapsed at 100 loads a second on crowded cores. One node had 21 loads saved and 3,100 overtaken after two minutes.
Counting started eight threads of the system for each load, which was 45% of all samples. A source whose loads together took over 500 ms was counted again from the start, so the busiest never finished.
Now few ids are looked up on virtual threads, and a group takes what has been counted within 100 ms. The same run then saved 88 a second, on nodes that had just started.

## Measured

`benchmarks/match.sh` on a quiet machine of 32 cores: 2.7 million MARC records in four sources, five nodes of two threads and 6 GiB, and no job beside the loads. Old and new ran in turn, three times each.
"Before" is the tree before this design. The nodes had run for a minute and were still compiling, which the processor times include. A load has 5.5 changes on average, and is timed from when it was due.

| | median, ms | slowest 1% from, ms | processor ms a load | receipts without counts |
| --- | --- | --- | --- | --- |
| 50 loads a second, before | 114, 107, 92 | 723, 647, 638 | 213, 191, 170 | 16, 12 and 5 of 195 |
| 50 loads a second, after | 36, 34, 34 | 194, 168, 193 | 78, 74, 76 | none |
| 400 loads a second, after, seconds 9 to 17 | 34, 32, 31 | 389, 88, 89 | 17, 17, 17 | none |

The old code was not run at 400. The changes were not measured one by one. Between runs, compaction brought up to 2,690 batches back to under 50. No run lasted longer than 17 s.

The limit: a load must be parsed and compressed twice, at 40 µs a record, and cross TLS about six times. That is about 1 ms, so 17 ms is far from it.
A profile on crowded cores was flat. Compiling took 18%, waking threads 11%, Ratis 8%, parsing 7% and compaction 5%.

## What still stands in the way

- Each compaction is followed by a checkpoint of the whole state, and plans over all batches. At 400 loads a second that is every few seconds.
- Freeing merged batches rebuilds the list's index, in time linear in the batches. It happens at most once a second, and in no load's own entry.
- A pack is not rewritten while a publication's snapshot has it. So one quiet source may keep a group's whole file. That is bounded by the sources, not by the loads.
- Only one compaction runs at a time, so small batches pile up while a dump is rewritten.
- A load without a source still passes over all batches of its data set.
- Keys of dumps, bundles and refused loads, and keys that users choose, still leave nine bytes each.
