# Repairing entities

## The problem

One changed record cost the entities 0.6 processor seconds and 0.3 µs for each stored record, in 13 stages. The publication took 1.0 s and 0.96 µs, in 18.
The entities read all ids, all matches and both listings of every part. The publication compared all records, and then read them again for the members of the touched entities.
A dirty component was redone whole, and at full size a giant is always dirty.

## The design

Entities are two layered tables. `records` gives a record's entity, and `entities` gives an entity's members and *neighbours*: the entities with which it has a match.

A repair makes the entities of the touched records dirty, and joins them again together with their neighbours. A neighbour that ends up with a dirty record becomes dirty too.
Once none does, every match that leaves the dirty records was refused, as it was before. A refused join changes nothing, so the rest stands.

**There is no table of matches.** The plan had one, from each record to its matches. But `apart_below` needs the members' fields anyway, and with those the matches inside a region can be scored again.
Only the matches *between* entities must be known beforehand, and only as pairs of entities. They exist only in split components, whose owners have all matches at hand. So a full run lists them without another scan.
A table of matches would hold 8 million rows for a book that 4,000 libraries own. It was not built, so I have no figures for it.

| question | chosen | why |
| --- | --- | --- |
| Scoring a large entity again | Members are connected lazily, block by block. Two unchanged members of one entity are known not to conflict. | A dense entity costs a pair for each member. All matches are listed only in a component that breaks a rule. |
| Regions that meet | One task walks the small components and deals them out. All large ones share a task. | Different components cannot meet, so nothing is detected or retried. |
| A change that runs along a chain | From the fourth round on, a region grows twice as far each time. | It is joined a logarithmic number of times. |
| A component with too many neighbours | It is *bound*: a star of links makes it dirty as a whole. | Under `one_per_source`, a dense block has the square of its entities. |
| A forbidden `--together` | Its component is bound too. | Whether it is forbidden depends on the entities of the first pass, which are not stored. A change may alter those and no final entity near it. |
| Overrides | A table by record, written when they change | A repair reads only its own. |
| When to give up | A budget of counted bytes and time | All attempts of a task must end alike. |
| The entities of older releases | They are computed again. | They are derived data, and no reader of the old files is left. |

The stages for dirty components remain as the fallback. They lost `TileMatches`, which spared them decoding tiles and cost every full run.
They find their components by the neighbours, and so does `explain`. The two listings of split components are gone.

## Publishing

Each repair stores the ids that it regrouped, and a set keeps the last eight such steps. An edition names the grouping that it published. If that is among the steps, only their ids are looked up. Otherwise the two tables of records are compared, which needs no sort, as both are in the order of the hashes.
Either way, the members of the touched entities come from the job's table of entities. That replaced a Bloom filter and a second scan.

The search index stays as it is until 16,384 rows lie outside it, where a segment counts as 256. A search already read the segments that the index lacked.
`merged --since` probes for the changed entities, and finds a few members through the indexes of the batches.

A small publication keeps three files: its tables, its edition with the times, and its changes with the withdrawals. One file would need one lifetime, but an edition's reference also pins a snapshot, and changes outlive it.

## Large layers

At full size a table has about 2,000 pieces. `Shelves` moves each large layer's pieces into a file that lists them. A directory, a commit and a swap then name one file for that layer.

An update merges all that is due, unless it is told that `LayerFold`s run beside it. It then leaves layers of 131,072 rows alone, and adopts what a fold has written.
I also weighed merging a slice of a large layer in each round, which needs no second run. A slice that a round can afford gives pieces of 250 KB, and so about 45,000 files for a base. It was not built.

## Measured

All figures come from four cores of a machine with a load of 100 to 200, and from cold JVMs. They are for steering, and none comes from a quiet machine.

| one changed record | before | now |
| --- | --- | --- |
| Stages of the entities | 13 | 3, of one task each |
| Stages of the publication | 18 | 14 tasks in all, in a test |
| Bytes that a publication reads on 20,000 records; on 160,000 | | 79 KB; 129 KB |
| The same with the old comparison of the two snapshots | | 494 KB; 3,484 KB |

What still grows there is the blocks of the tables' indexes, up to their fixed size. Tests hold both flows to such counts at two sizes.

In 240 rounds of one record under `follow`, on five nodes with 90,000 MARC records, the flow of the entities took about 5 ms a round and that of the publication under 27 ms.
The job's took 73 ms, and the three commits together 73 ms. Those are wall-clock samples of 20 ms. So a round is no longer bound by these two flows.

| samples of 2 ms, 270,000 MARC records in one process | 0.7.0, one run | now, two runs |
| --- | --- | --- |
| Writing and ranking the entities, first and later run together | 103 | 236, 223 |
| All of the package `entity`, likewise | 808 | 861, 884 |
| of which the repair of 1,080 changes | | 79, 83 |
| The package `publish`, for both publications | 393 | 325, 276 |
| The first search index | 375 | 809, 714 |

So a repair costs about 150 µs a change, and the tables add about 1 µs a record to a first run. That is the sort and the second exchange.

The index had grown to 1,177 samples since 0.7.0, through the spellings and the standard numbers. It now spells each value and each stretch of a segment once, and skips two patterns for plain numbers.
By their own frames, the spellings fell from 338 to about 160 and the numbers from 318 to 120, and finding repeated values costs 100. It is still twice as dear as it was.

The seeded properties passed on 120 seeds each: repairs inside a giant component, with rules, `link` and overrides, and nights of crowded decisions.

## What is left

- A region that outgrows its task falls to stages that read all ids and all matches. So does a change to an entity of several hundred thousand records, even without rules, as a repair fetches all members.
- A popular entity with a conflict in its component lists all its matches: 8 million for 4,000 members. That is past the budget on a small catalogue.
- One task deals the touched records out, and all large components share one repair.
- A publication still walks both snapshots' batches on the leader, and each round loads and compares all overrides. The table of times is not shelved.
- An edited record costs the publication its old segment's columns, for the digest of what it was.
- `merged --entity` is a small run, with its log entries. It is not as quick as `entity`.
