# A thousand loads at once

**Problem.** When each of 1,000 one-core machines loaded its own part, the usual one took 36 s, against 23 s at 926ce17 and 12 s on 49 machines.
The records of that run show two things. A worker stood idle for 60% of its load, with bursts of work between waits of several seconds. And the leader's core
was never idle. The night has 5,000 batches, and each waited for the leader four to ten times, one call after another.

## Parsing stopped the calls

[Pieces](loading-in-pieces.md) were parsed on virtual threads, as are all calls between nodes. A virtual thread is never preempted, so on one core
each call waited behind a piece of 6 MB: at its own node, at the gateway and at the leader. Parsing, compressing and merging now run on platform threads
(`base/Computing`). I found this by reading and did not measure it by itself. It fits the loss since 926ce17, which had no pieces.

## Fewer and cheaper calls

| call | before | now |
| --- | --- | --- |
| The position, for the upload's id | one query | The node uses the last that it saw. The log refuses an id that is too old, and the node makes another. |
| Opening the upload | one command | The same. Its answer says whether the source is empty. |
| The source's batches, for counting | a query that scanned all batches, and up to 100 batches in a second answer | None for an empty source. Batches are indexed by source. |
| Confirming | repeated when another part of the source got in first | The log counts a batch itself if no other reaches into its range of ids. |

So four batches in five cost two commands and no query. About 890 are still [overtaken](changes-in-order.md), and their clients confirm them again.

Not built:

- **One bundle for all of a machine's sources.** It would need about 5,000 calls in place of 13,000. But a bundle resends what is overtaken, which here is 190 MB.
  And the profile below put the cost into log entries and compiling, not into calls.
- **Parsing before the upload is open.** If the node then died, nobody would ever close the owner of its files. The client instead sends up to eight sources at once, largest first.
- **Handing the leader's own pieces to others.** Sending 190 MB costs it about 4 s there, and saves about 7.

## Measured

A one-off program sent the night's 4,999 batches, with one record each and the night's shared sources, over 200 connections to four nodes of a local cluster of nine.
The leader had one core. These are its processor seconds by a profiler, one run each on an overloaded machine, so the last two rows are rough.

| | before | with the calls above (6262117) | and a pause between entries (0f682cb) |
| --- | --- | --- | --- |
| Queries | 1.9 | 0.3 | 0.2 |
| Applying commands | 1.1 | 0.9 | 0.7 |
| Calls | 4.9 | 3.6 | 3.0 |
| Ratis | 4.3 | 5.8 | 3.0 |
| Compiling | 7.1 | 10.1 | 7.4 |
| All, with its copies and its warm-up | 28.0 | 30.5 | 20.9 |

I had expected the middle column to be the cure. But the log writes its next entry as soon as the last is done, so Ratis took what the queries gave up.
Now the writer waits after an entry that three or more callers shared: 30 µs for each member, which the rig set to the 30 ms of 1,000 members.

On 300 real machines (2971179) the usual machine then took 12.3 s, from 16, and nine in ten took at most 16.9 s. The leader took 26.5 s. Two causes showed, and neither cure has been timed by itself:

- **The leader was still warming up.** A drill gave way to jobs but not to loads. It now pauses for both, and the readers are drilled first.
- **Some machines sent up to 376 MB where the copies are 156.** A client tried the next address when a handshake took 0.6 s, and by then it had learned of other nodes.
  A shared core is that slow, so some loads probably crossed the network as text. A named node now has 5 s before a learned one is tried.

A neighbour also takes no pieces if it has had a load of its own since the asker's began. Before, it took them between two of its sources.

## Compaction

After the first load, compaction wanted to merge each large source's parts, which frees no row. It started after every job, and the next job dropped it.

- Batches whose ranges of ids are apart now form one *run*, and the rule of a quarter compares whole runs. Counting single batches, the 113 parts of the largest
  source each looked like changes to the one before.
- Within a run, a merge may rewrite 16,384 rows for each batch that it saves.
- A compaction gives way to a job once. The next waits for a pause twice as long, and then stays. Doubling the pause for ever would never finish
  beside regular jobs, and never giving way would slow the second job of every night.
- Small files are packed only once there is one for every 16 large files. On 100 machines, the short last segments of a few batches had started a compaction of 0.9 s.
