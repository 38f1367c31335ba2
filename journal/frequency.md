# Frequency as bands of a level

## The problem

An exact level gave "Smith" and a surname that two people have the same weight. The remedy had to keep three things:
a score is a function of the stored levels, every cluster gives the same answer, and a later job equals a full one.

## What the job file says

| option | verdict |
| --- | --- |
| A continuous adjustment by each value's count | Not built. Scores would no longer follow from the levels, and every added record would change the scores of all its namesakes. |
| A normalizer that drops common values | Not built. Blocking rules could then use it, so stored key hashes, masks and the search index would depend on counts. A counted field could also derive from another, which needs several rounds of counting. |
| `rarer_than: N` in a level | Chosen. The parser makes a derived field that no job file can name. Keys never depend on counts, one round suffices, and no scorer changed. |

The derived field keeps the rare values. Keeping the common ones would often move fewer bytes, but two lists that share a rare and a common value would then get the common value's weight.

## Counting

Sketches and samples were ruled out, since a value near a limit would get a band that no user can check. Parts send sums by a 128-bit hash, and only the values that reach a limit are stored, with their bands and without their counts.
Equal bands therefore give equal files. A table of a million values takes 20 MB on each node, and a larger one is refused. Joining the counts to the records through a second exchange would have no limit, but `explain` and `match` need a table anyway.

## The gain

F1 of the entities after `train` without labels, on the invented sets of `benchmarks/training/sets.py` with seed 1. `frequency.py` beside it adds the counts 30, 300 and 3,000 to names and titles. No other counts were tried, and each figure is of one seed.

| set | without | with |
| --- | --- | --- |
| voters1 | 0.8612 | 0.8733 |
| voters | 0.8728 | 0.8840 |
| households | 0.9517 | 0.9575 |
| historical | 0.9203 | 0.9243 |
| music | 0.8008 | 0.8046 |
| febrl | 0.9945 | 0.9948 |

Recall fell on historical, from 0.892 to 0.886, and precision on music, from 0.971 to 0.965. The gain on library records has not been measured, and the preset does not use the option.

## The next night

The first plan was to run in full whenever a band changed. That would have meant every night. With 621,338 people and 4,824 common names, each of five nights that added 0.1% moved 3 to 8 names into another band.
Those names had only 87 to 443 older records, against 624 new ones. So the diff now *renews* such records: one copy counts both as a version that went, prepared by the parent's table, and as one that came.
Masks, change rounds and incremental entities needed no new case. The diff's excerpts are left out on such a night, as their filter is made before the renewed records are known.

## The cost

Processor seconds in one warm process on four cores of a busy machine, for `sets.py DIR 3 voters1=400000`: 10.7 million pairs and four compared fields, of which two have three counts each. Full jobs are the last three of five, and later jobs the last four of five.

| job | without | with |
| --- | --- | --- |
| full | 2.26, 2.47, 1.82 | 3.23, 2.73, 3.22 |
| after 0.1% more records | 0.34, 0.38, 0.44, 0.24 | 1.68, 1.96, 1.29, 1.40 |

A later job pays for two passes over the counted fields, and so costs half of a full job here, where pairs are cheap. Keeping every value's count between jobs would spare the first pass, at the price of a stored table as large as the field. That was not built.

## Checks

`FrequencyTest` compares pairs, entities and a publication's `match` with a plain model over seeded nights. It failed as it should when only falling bands were renewed.
Its first version looked for the renewal among the report's stages, which the library leaves empty, and now asks the model whether a band changed.
`NightHistoriesTest` adds dumps, deletions, undo and compaction. `FrequencyIT` follows the table through `explain`, `verify`, a dropped job and a restored backup.
