# Serving harvesters and searches

## The problem

Library software speaks OAI-PMH and SRU, over plain HTTP. A harvester must end with exactly the latest publication, although three come every second while it reads.
It may switch servers between two pages. The targets were 20,000 records a second for one harvester, and 10 ms for a search by number.

## A date that misses nothing

A harvester asks next from the date of its last list. So no change that a response lacks may be stamped before that date. But a publication is stamped before its log entry, by the clock of any node.

| option | why not |
| --- | --- |
| Answer with the latest publication's time | It is right on any clock, but a quiet catalogue would send its last publication again for ever. |
| Answer with the present, less a margin | A pause or a wrong clock of any length breaks it. |
| Let the log stamp the publication | The time would lie outside the catalogue's value, so receipts, backups and restores would each have to mend it. The log's clock also falls with a new leader. |
| Write the date into the catalogue | Each harvest would make a rival publication fail, and on a slow log none would ever pass. |
| **Seal the second** | |

A node that serves a harvester logs `SealTime`, at most once a second. The log then refuses a swap that states an earlier time, and the publisher stamps it again. Without harvesters nothing changes.
After two refusals the stamp aims ahead, twice as far each time, so a slow log cannot starve it. In `CatalogueLogTest`, a log that takes 20 s needs at most eight attempts.

## Tokens

| option | why not |
| --- | --- |
| A publication and an offset | Its records are kept for a day, and not through `trim`. An archived one needs a rewind for each page. |
| A held export | The first page waits for the whole export, anybody can fill the disks, and the hold lapses. |
| The order of storage | It would read each page of originals once, but compactions and edits move records. |
| **The hash of the next id, in whatever publication is the latest** | |

An unchanged entity keeps its place, and a changed one has a datestamp after the list began. A later page lacks the changes behind it, so every page has the first one's date.
The protocol has no empty page. So a token names a place only once an item has been seen there.

A list with `from` reads only the layers of times that are new enough, and looks those ids up. Each layer carries a bound for that.

## Leaving a set

The plan was a table of departures, with its own layer in every publication. It was not needed. Each moved record gives one more key, of its source and its entity, to the ids that a publication stamps anyway.
The key has no direction, so a plain revert still shares the file. An entity is a deletion in a set if it has such a key, and no member of that source now. A round has no more stages or files than before.

## Searching

No parser of CQL fits: `cql-java` is under the LGPL, and its current release was not available. The grammar takes under 200 lines, and gives terms and operators in postfix order.

A merged record has the numbers of all members, so operators join sets of entities, not of records. The cheaper side of an `and` goes first, and the other reads only its members' segments.
A search past its limits is refused, as a partial count would look like an answer. The indexes name only fields that come from public tags.

## Speed

Originals lie in compressed pages of about 250, and a list's order is another. In a large catalogue, each record of a response so opens a page of its own, at 0.7 ms.
`serve` therefore fetches up to four *windows* of 32,768 records ahead, into temporary files. They are only a cache. Each is merged by one request on a node, with the code of `merged`, and the holders open the pages.

These are single runs of `benchmarks/serve.py` on three cores of a machine whose load was 50 to 130. Three nodes, `serve` and the client shared them. No quiet run has been made.

| | real set, 115,000 entities | MARC night of 900,000 records, 508,000 entities |
| --- | --- | --- |
| Records a second, with windows that grew with the list | 5,900 cold, then 9,100 and 9,900 | |
| With four windows from the second page on | 16,200 and 16,400 | 9,600 |
| Processor time a record: nodes; `serve` | 108 µs; 13 µs | 215 µs; 22 µs |
| Search by OCLC number, by ISBN and by id: medians in ms | 18, 18, not measured | 20, 20, 11 |

Both targets are missed here. The harvest keeps all three cores busy, and 20,000 a second would take 2.5 such cores on the real set, and 5 on the night. The first two rows also differ in the JVMs' warmth and the machine's load.
At 900 million records no two members of a window share a page. The target would then take about 25 cores of the holders, at 1.8 members an entity. That is an estimate.

A search by number reads the column of one segment. Two things made that slow:

- Patterns spelled every row's number. `DigitFilter` first looks for the digits, which took a row from 557 to 42 ns for OCLC numbers, and from 1,363 to 46 for ISBNs, on one thread.
- The columns of numbers cited the originals, so reading one unpacked the heads of all pages. They are plain again. The holders' time for 1,800 searches fell from 45 to 31 s, and the data set from 322 to 321 MiB.

What is left is spread evenly: the column, the record's page, and about ten calls between nodes. I had blamed the patterns for all of it, but the medians hardly moved until the second change, and then only by a tenth.

## Trials

Under `follow` on 450,000 records, with loads and deletions all along, the leader was killed and `serve` restarted during a harvest. After a `revert --to`, both a whole copy and one of a set equalled `merged`, byte for byte.
All 232 pages of the real set, in both formats, are valid by the schemas. An entity of 110,000 members came as 40 MB in 4 s. Catmandu 0.43 reads SRU only up to 1.2.

## What still stands in the way

- A full list of one set reads the whole table of entities, two million rows a call.
- A search asks every file of the index, and needs the list of all segments for each publication. It also reads all that a compaction has moved since.
- With `until`, or in a set, the item that a token names can leave the list. If it was the last, the page is `noRecordsMatch`.
- If all copies of the times are lost, the earlier departures from sets go with them. So they do if a publication from before the upgrade is brought back and followed by another.
