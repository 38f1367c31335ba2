# When a full job is cheaper

## The problem

A job ran in full above 5% of changed records. But giants hold few records and nearly all pairs. If a whole giant changes, a round scores its pairs twice: once as they went, and once as they came.
And changes that are spread evenly repay a round up to [about a quarter](change-rounds.md) of the records.

## Where to decide

The diff knows only records. The first exact count of pairs comes with the tiles. By then the round has spent little if the changes are in giants, since their partners are stored.
So the round compares there what only it must do, the pairs that went, with what only a full job must do: every record, and the pairs that stay. Each block's own estimated cost weighs its pairs.

Seconds of one thread on a busy machine, for 400,000 invented records of five fields:

| records | changed | the later job | a full job |
| --- | --- | --- | --- |
| Blocks of 5 | 9.5% | 1.0, 1.2 | 1.3 |
| Blocks of 50 | 5% | 2.0 | 2.7 |
| | 9.5% | 3.4, and 4.2 while compiling | |
| One distinct giant of 30,000, and no other pairs | a fifth of the giant | 2.7, 2.7 | 3.9 |
| | three tenths | 3.9 | |
| | two fifths | 5.0 | |
| | all of it; the round gave way | 4.3 | |

The first estimate charged a full job twice a thin tile's member for each record, and so kept the round at two fifths. It now charges one.

Blocks of 50 are the worst case for the limit on records: a few percent of changes make every record a partner. That cost is spent before any count of it exists, so giving way would only add to it.
The limit is now 10%. There, such a night costs a quarter more than a full job, and the generated nights about half as much as one.

The limits of 30 layers and 10% masked stay. They bound the disk and the cost of reading, which no single night's cost shows.
