# Publications and lasting ids

## The problem

`entities` names an entity after its first record, so one late library renamed 25,189 entities. Lasting ids depend on history.
So the cluster must keep each record's id, pair old entities with new ones every night, and answer for one id without a scan.

## The design, and what was weighed

Only the chosen options were built. The others lost on paper.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Order of rows | By the hash that already cuts a job's entities, so old and new records meet without an exchange | By id. It would serve `--source` from a range, but every night would sort all records across the cluster. |
| Layers | A base and one overlay, which is rewritten each night | A layer a night. A look-up would read a page of each. |
| Finding what differs | Each row keeps its entity's first record id. Only entities in which some record's first id changed are sent on. | A hash of that id, as XXH3 collides for crafted ids |
| Pairing | Overlaps that are the best of both sides pair in parallel. One task takes the rest from an external sort. | Rounds until nothing is left. A chain of equal overlaps needs a round for each link. |
| The id | The publishing run's number and a serial | A counter. It needs a global sort for the order of age, and would repeat after a backup is put back. Run numbers already skip ahead. |
| Content | Digests before and after, only of versions that differ | A digest in every row, for which a first publication would read every original |
| `revert` | One log entry. Each publication stores beforehand the successors that its own ids would get. | A flow, which could fail just when it is needed |
| Fresh look-ups | One query to the leader for all look-ups that wait on a node | Leases, which make an answer depend on clocks |

## What it costs

Processor seconds of five nodes, from one run of `benchmarks/publish.py`. The nodes shared four cores with a build, on a machine whose load was about 100.
The real set ran first, on new nodes, and its second night only deleted records. Entities were computed in full on both nights. The MARC night was not measured.

| input | night | job | entities | `publish` | `publish` against the full job |
| --- | --- | --- | --- | --- | --- |
| 129,346 real records | first | 47.2 | 6.1 | 3.8 | 8% |
| | 0.1% changed | 8.0 | 4.1 | 3.2 | 7% |
| Five fields, scale 0.01 | first | 101.2 | 24.6 | 34.3 | 34% |
| | 0.1% changed, without its deletions | 14.4 | 22.1 | 17.9 | 18% |

A later night takes 2 µs a record, where the estimate was 0.6. It sorts the job's entities once, and reads the records twice and the entities once. Nothing has been profiled or tuned.

## The first look-ups missed their target

The target is 5,000 a second with the slowest 1% within 20 ms. On the nine million records, five nodes and the client shared four cores.

| asked a second | outcome |
| --- | --- |
| 5,000, keys drawn by record, client with the quick compiler only, beside a build | Stopped after more than four minutes |
| 5,000, keys drawn by entity, beside a build | 250,000 were not done in 100 s |
| 1,500, keys drawn by entity | 45,000 right answers in 48 s, so about 930 a second, and the queue grew to 18 s |

The last run cost the nodes 135 processor seconds, or 3 ms a look-up. The leader took 43 s, and each other node 23 s. The guess had been well under 1 ms.
The cause is not known. One suspect is that every query to the leader writes an empty log entry, so shared queries keep the log writing without a pause.
[Look-ups without the log](look-ups-without-the-log.md) has what came of that suspicion.

## What a second look found

| tried | outcome |
| --- | --- |
| The fault harness with publications, reverts and overrides; seed 1, 150 s, `--collect` | 11 publications, 22 reverts and 1,533 reads were right. One file was never collected: a first publication's list of withdrawals got a reference that the catalogue did not name. Only named files get references now. |
| A `revert` repeated under its key, after its publication was dropped | Exit 3 for ever, as the answer read a freed file. The answer now lacks the counts for each source. |
| One entity of 400,000 members, published, split and reverted, on nodes of 512 MiB | Right. Twelve look-ups of it at once took 1.3 s. |
| A change to one record's 005 only | One record is edited, and none is moved. |
| A restore of a backup that lacks the second publication | Numbers and ids skip ahead, and `changes --since 2` exits 2. |
| 100 nights of 20,000 records, each with 20 changed and its job dropped | The stores grew by about five copies of files a night, and by 6 KB a night over the last fifty nights. `trim` freed 603 copies. |
| The harness after those two mends: the same run; a recovery; seed 2 with `kill`, `pause` and `isolate` | No violation in 33 publications, 62 reverts and 4,289 reads. No run isolated the leader. |

## In detail, as of release 0.6.0

### How it works

A publication has a table of records and a table of entities. Each table is sorted by the hash of its keys, and is cut into compressed pages with an index.
A table is a large *base* under a small *overlay* of later changes. The overlay is folded into a new base once it passes a sixteenth of the base.

`catalogue/publish/PublishFlow` compares the job's entities with the table of records, part by part. Only the members of entities that differ are sent on and paired.
The flow also stores what changed, and the successors that a revert would need. One log entry then replaces the data set's `Catalogue`, unless another change got in first.

`catalogue/export/MergeFlow` joins the ids of the chosen entities' members with the places of the snapshot's records. Each record is then read where it lies, and travels only if its entity has other members.
The [journal](merged-flow.md) has the costs.

`catalogue/index/IndexStages` indexes the segments that the publication before did not have. Each index file is a hash table for up to 256 segments, and a search asks every file on a node that holds it.
The index takes 3 bytes for each distinct word of a segment's field, and 5 bytes for each blocking key. The [journal](search-index.md) has the alternatives.

A look-up reads one page of each layer. A node asks the leader whether any catalogue has changed, with one call for all look-ups that are waiting.
The leader answers once a majority of the voters has confirmed its term, and writes no log entry.
The [journal](publications.md) has the reasons and the measurements.
