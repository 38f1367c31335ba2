# Entities and publications of a round, at full size

## The question

A round of one record costs the same on 0.2 and on 9 million records. What in its entities and its publication still grows at 900 million, on 210 machines where nearly no file is local?
That run can be made once, so we read the code with these sizes in mind: 100,000 segments, 4,000 sources, 4,000 pieces in a table, and 200 changes in a round. Sizes without a measurement are estimates.

## The giant that nine million records do not have

Big blocks grow with the square root of the scale, but their years and publishers do not. So the repetitive giant is ten times as dense at full size, and 90% of it also shares an ISBN.
We made that one block at full size: `generate --marc --giant 400000`, with 40,000 more records, so that it has its ISBN.

| the block of 400,000 | largest component, in entities | records of an entity and its neighbours, at most |
| --- | --- | --- |
| without the ISBN | under 256 | under 256 |
| with it | over 32,000 | over 512 |

The first trial lacked the ISBN, and wrongly looked fine. With it, **four of seven rounds of 20 changes outgrew their task**. Each then redid the whole component, which at full size reads all ids and matches. There were three causes.

| cause | remedy |
| --- | --- |
| A new record made every entity dirty with which it had a match, and so read all their neighbours. | Those entities are only its neighbours, until one takes it. One with at most four neighbours is dirty at once, which saves a round. |
| All members of a region share a key, so all their pairs were scored, in every round. | Unchanged records of two entities match only if the table has those as neighbours. If neither is dirty, the match is refused as before, and is left out. |
| After three rounds the reach doubled. That suits a chain, but four steps cover a dense component. | The *number* of entities that become dirty on suspicion doubles. |

A region that grows also keeps the records that it has fetched. The four changes were measured only together, on one node of five threads on a busy machine:

| the repair of 20 changes in that block | rounds | outgrown | the others, seconds |
| --- | --- | --- | --- |
| before | 7 | 4 | 0.8 to 2.3 |
| now | 28 | 0 | 0.09 to 0.57 |

## What else grew

| what | at full size | now |
| --- | --- | --- |
| Each task that looks keys up carried its tables' pieces. | 4,000 pieces, eight times a round | `TaskTable` names the shelves, which workers keep decoded: under 1,000 bytes in its test. |
| The search for edited records carried all segments of their sources. So did the archive's. | About 40,000 segments for each publication, twice | The flow reads the new entries. One stage gets only the index files that may hold them, and the next only the segments that do. |
| Readers decoded an edition's shelves, and so did five callers that needed only its head. | 8,000 pieces for each publication and node | They are opened when a table is needed, through the node's cache. |
| Any read of published records decoded the directory of the search index. | 100,000 names for each publication and node | Only a search of words opens it, once for many publications. |
| An edition, and its swap in the log, named every file of the index. | 2,250 names | A file of one byte keeps 64 of them. |
| Every 64 small loads, a round rewrote the index's directory and waited for their words. | Every third round | See below. |
| The archive looked each changed entity up by itself. | 700 look-ups in a row, for each publication | Four probes |
| No fold merged the table of times. | A round would have, at 24 layers | It is folded with the others. |
| Look-ups were planned at 20 µs, so the leader's two cores did all. | 200 µs with their calls | Up to 32 tasks share them. |

A few walks over the batches remain on the leader, for the names of sources and fields. The counts by source have only the sources that changed.

## The index beside the rounds

A search reads what the index lacks, so it stays exact however late the index is. The run that folds layers now updates the index too, and a later round adopts it.
An update is due at 16,384 rows, or at a 2,000th of the records. A round still indexes by itself if it has 32,768 changes, as no further round may come to adopt anything, or if 128 updates are overdue.

The first index had tasks of up to two million rows. They now have 400,000, which fill about one file, so the files stay as many.
Spelling words without patterns and streams took a record from 11.9 to 8.9 µs, and a real one from 14.9 to 10.7. Those are the best of six passes on one thread, with the same terms.

## Not built: a table of digests

The plan was to spare an edited record the reading of its old segment. But a table for all records would make the first publication read every original, and add about 30 GB to each copy.
A table of only the records that have changed since would miss every first edit, which at full size is nearly every edit. The counts of fields with lists need the old columns too.
So the segment is still read, but by many tasks, and nothing is copied: two stages replace four, and a small publication saves one file less.

## Finding the components of touched records

One task looked all touched records up and walked their components, which took 8 s for 9,000 changes. Now all threads label their share: a small component by its least hash, and all large ones alike.
One task only unites hashes. A component is large from 33 entities on, not 257, as each further ring of a giant costs calls.

## Measured

`benchmarks/current.sh --scale 0.001`, with five nodes and the client on six cores that others used too. Each version ran once, the later one under three times the load and with other changes to the job. So these figures are for steering. All answers were right.

| a publication or its entities, ms | before | now |
| --- | --- | --- |
| 50 changes a second: the slowest publication | 4,880, in `index-words` | 1,076 |
| The same: finding and digesting the edited records, mean | over 322 | about 200 |
| The same: the slowest 1% of changes, from load to reader | 11,090 | 5,650 |
| Rounds of up to 5,000 changes: the publication, mean | 2,149 | 1,294 |
| The same: the entities, mean | 1,086 | 1,201 |

The entities gained nothing there, as six busy cores have no idle threads to spread to.
Small catalogues have no shelves. So we also ran a day with its audit, and a search against all published records, on a build that shelves every layer and every file of the index, and folds from 200 rows on. Both were right.

## Not built: no publication for a load that changes nothing

The order could note such a round's job and keep its publication. But that publication's job would then be dropped, and compactions could merge across its snapshot, so the next publication would compare whole sources.
Giving a publication another job under the same number would change what readers have seen. So such a round still publishes, with no changes.

## What is left

- All large components share one repair. In the full giant that task takes about 15 ms a change.
- The archive reads each edited record's old segment a second time. [Its holder does that now](asking-the-holders.md), and digests it for the publication too.
- Each round loads and compares all overrides.
- A fold of a base writes all of it before it frees the old one. That is due after a quarter of the rows has changed, and takes about 15 GB a table and copy.
