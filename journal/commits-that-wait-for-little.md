# Commits that wait for little

## The problem

[On 500 machines](a-night-and-day-on-1000-machines.md), a round's commits took 5.4 s after a loss, and one slow machine held a calm commit for 21 s.
On 270, calm commits took 20 to 50 ms, but two of three full jobs needed 5.7 and 8.2 s to commit. Nothing had failed there: one node took over a second to answer. Some healing orders took 20 s, where most took under 4.

Promise 3 demands only that each kept file has its copies on nodes that have just answered. The code waited for much more.

| it waited for | how long | now |
| --- | --- | --- |
| The slowest node of a roll call, whatever it held | 1 s, and 3 s for a silent delegate | Answers count node by node. After 50 ms, a commit asks whether it needs the last few. |
| A new roll, whenever the round was 2 s old or any node had come or gone | the same | While rounds go on, the roll is called every 0.75 s. A new process alone is called anew. |
| The next roll, after a slow node had missed one | up to 2 s | A call stays open for 3 s, and a late answer counts as it comes. |
| The roll, then the saves, then the holders' word on what they had just synced | three waits in a row | One (`StepLog.confirmAtOnce`) |
| A holder that is slow to confirm new files | 3 to 7 s | It gets 0.25 s and the time to copy them, and then they are copied. |
| The target of such a copy | 20 s | 1 s and its bytes' time, while another is at hand |
| A holder that is slow to save a round's bundle | 1 s, and then each file was saved three times anew | The bundle is hedged whole, like one file. |
| The detector's verdict on a node that was lost with the leader, or on three silent ones among hundreds | seconds, and up to 15 more under load | A node is healed after 1.5 s without an answer, and 0.5 s more for each GB that it holds. A new leader calls the roll at once. |
| The slowest order of healing | up to 60 s | A late order's files go to another target, from another source. |
| Files that no round keeps, if healing began before the commit asked | their share of the bytes | Those of users' runs come last. |
| With zones, a walk over all placements under the state's lock | | The index remembers those that lie in one zone. |

A round's evidence is as strict as before: a call counts only if it began no earlier than the round, and in the last 2 s, and a second of silence overrides it.
A logged run's calls must have begun with its commit. While it waits for healing, it accepts answers of up to 2 s, as a round does, and [afterwards it calls a new roll](bugs/commit-rests-on-old-confirmations.md).

An order is late after 1 s and its bytes' time at 5 MB/s. The last quarter is late sooner, after 0.25 s and twice the median of the others. A node still has one urgent order, and a file three at most, so overload adds little.

In a grid, each node's relay is its delegate. A roll then makes one direct call for each node and one for each row, where most of both took two hops.
If a delegate is silent for 0.4 s, its nodes are asked through the others.

## Options that lost

| option | why |
| --- | --- |
| Count heartbeats in place of calls | One that arrives during a round may have been sent before it, and they are 2.5 s apart. Not built. |
| Let an answer count for a whole round | That lengthens the time in which two deaths go unseen. Not built. |
| More rings, for more sources | 44 nodes send a gigabyte in 0.6 s by arithmetic, and more rings make a third loss likelier to lose a file. Not built. |
| Heal after a fixed 2 s of silence | A pause of a node with 19 GB would move them all. Not built. |
| Verify four inherited files at once on each holder, and even out their bytes | Built and reverted; see below. |

## Measured

**Real machines ran this only [together with other changes](where-500-machines-wait.md), and the local runs show no gain.** They had 180,000 records on nine nodes that shared four cores of a busy machine, with 10 changes a second. Every checked answer was right.
Cells give the median wait and the slowest 1%, in seconds, of single runs. In the run with 3.4 s, two pauses fell into one change's rounds, beside a compaction and an archive.

| fault | before | after |
| --- | --- | --- |
| The leader and another node stop for good | 0.6; 6.1 | 0.7; 5.9 |
| Every 2 s another node stops for 0.9 s | 0.9; 1.4 | 0.9; 3.4, and in a second run 0.8; 1.6 |

Nine nodes have no delegates and little to heal, and their rounds are shorter than a pause. `SlowHoldersTest`, `AttendanceTest` and `RepairPriorityTest` show each wait's absence, with nodes that never answer.

### Verifying inherited files

A later job and `publish` already have all holders verify side by side, so the time follows the bytes of one holder. Five stores in one process on four cores took, in milliseconds:

| files | as it is | four at once, and even bytes |
| --- | --- | --- |
| 500; 2,000 of 20 kB | 28 to 92; 81 to 100 | 22 to 57; 60 to 63 |
| 500; 2,000 of 700 kB | 72 to 90; 323 to 382 | 91 to 118; 397 to 434 |

That is 4 GB a second, so the trial was reverted. A disk with long waits might judge otherwise.

## Wrong guesses

- We took the voters' "A connection ended" for interrupted term checks. It comes at the same rate in an idle cluster, and those calls are never interrupted. The probes of links, which open bare connections, fit that rate.

## What still stands in the way

- **A silent holder of inherited files stops a commit,** until it answers or is healed. In a large catalogue every storage node is one. A pause of under a second is free only if it begins after the round's first roll.
- **The election** of a leader that hangs takes 2.4 s and more.
- **A stalled holder can delay verification** by 30 s, unless it counts as down.
