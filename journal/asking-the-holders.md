# A round's entities and publication ask the holders

## The problem

On 270 machines with 243 million records, a round of about 70 changes took 0.38 s for its entities and 1.05 s for its publication. On 500 it took 1.0 and 2.4 s.
The trace showed that calls are quick, and that spread stages are slow. A stage in the leader's process with one fan-out took 30 to 70 ms, and a spread one 100 to 300 ms.

| what the trace showed | cause |
| --- | --- |
| Every publication was spread, with 5.5 s of task time | It fetched the old segment of each edited record, to digest one row. |
| `content-rows` had 11 tasks | Its plan counted each small batch of a source, even one whose hashes exclude the id. Each task read fences and pages, 32 at a time. |
| Reads of 200 MB a round | The same segments, for the publication, for its rehearsals on four voters, and for the archive |
| A repair read for 300 to 500 ms, and computed for 40 to 100 | A probe read each cold filter block and small layer in turn, before its fan-out. |
| A dump of 6,561 changes took 4.6 s in the entities | Each of 70 tasks called nearly all holders in each step, and computed for a tenth of its time. |

## The changes

| change | what it gains by itself |
| --- | --- |
| A holder digests the few rows of its segment (`DigestVersions.Versions`). | One fan-out replaces a read for each segment. The asker fetches no old file. |
| Holders search the id indexes (`FindEarlierRows.Search`). | One fan-out replaces two reads for each 32 batches. |
| Holders make the archive's images (`StoredImages`). | The archive fetches no old file either. It asks about eight segments at a time, as rounds need the same holders. |
| Filters and small pieces are read side by side, and beside the call (`HolderProbes`). | A cold probe waits once, or twice if a large layer has one of few keys. It waited once for each block. |
| Several tables share a call (`LayeredTable.probeAll`). | `compare` has one fan-out, not two. |
| A window of keys is sized by the table's rows, and answers that were cut short share a second call. | 3,000 keys of small rows take one call, not three for each layer. |
| `find` searches all layers at once, when one has to wait. | A cold `entity` waits two or three times for each table, and no longer for each layer. |
| Merges, the first stage of the entities and the index fetch their small files together (`FetchedRanges`). | One wait replaces one or more for each file. |
| Look-ups are planned at 50 µs a key, not 200, and a touched record at 120 µs, not 400. | A publication of 300 changes plans about 0.3 s, so it stays with the leader. |
| One task repairs up to 2,000 touched records, not 400. Beyond eight tasks, each gets 1,000. | Such a round has no `label` and `group`. The dump's has about a quarter of the tasks, and so of the calls. |

The plan counts a segment's reading only by the chance that the task's own node has it: its copies, divided by all holders of the task's files. That is 1% on 345 storage nodes and 60% on five, where the work still needs threads.

Threads cost a warm look-up time. These are single runs of `find` in eight layers in memory, on a busy machine:

| how layers are searched | median, µs | processor, µs |
| --- | --- | --- |
| In turn, as before | 22 | 80 |
| A thread for each | 130 | 270 |
| In turn, with threads once a read has taken 0.5 ms | 16 | 60 |
| In turn on one thread, with more once that is 1 ms late (`Parallel.onceSlow`) | 110 | 150 |

The last was built first. The third reads a clock, which the table's packages may not, and it waits once more when cold. Now the source [tells what it has cached](a-reader-of-fresh-changes.md#no-threads-for-what-is-at-hand), so a warm look-up needs no thread.

## Counted

`RoundWaitsTest` has 120 changes of 60 sources in a round. It takes no file of an earlier run to be local, and sums reads that threads make side by side, so its figures are upper bounds.

| dependent reads, median | before | now |
| --- | --- | --- |
| Entities | 10 | 10 |
| Publication | 139 | 16 |

The entities' figure stays, as that test has no large layers and so no cold filters. `TableWaitsTest` has them.

A leader holds what its own rounds have saved. Counted from the code, it waits for these:

| run | waits in a row |
| --- | --- |
| Entities | The touched records' entities, those entities' rows, their neighbours' rows, the members' versions, and their fields: 5. Each time a region grows, 3 more. Then the save and the log. |
| Publication | The new index entries, the earlier rows, the digests beside `compare` and `touched`, `members`, and the census: 6. Then the save and the log. |

**So the target of six waits for a whole round is missed.** Each of these look-ups needs the keys that the one before returns.

## Not built

| option | why |
| --- | --- |
| Compare contents beside the entities | It needs a run of its own, or a cache of answers that the flow could trust. The digests already overlap `compare` and `touched`, so it would save two fan-outs. |
| Take the digests from the job | The job compares only its own fields, and copies only the versions that differ in those. |
| Take the census from the members that travel | It would save one fan-out. But the look-up is what proves that no entity has lost a member, before anything is published. |
| Let a repair store all members of its entities for the publication | It would save `touched` and `members`. Publications after a full run or a renaming would still need them, so there would be two ways to one result. |
| Read a region's next ring ahead | A growth would take one wait instead of three. In a dense giant that ring has thousands of records. |
| Ask a holder for `entity`'s key | It would save a wait for each table. A busy key would then take a call each time, where its page is cached now. |
