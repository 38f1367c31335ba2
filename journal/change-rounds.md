# Scoring only the pairs with a changed record

## The problem

With 0.1% of the records changed, 0.3% of the pairs come or go. The aim was 5% of a full job's cost for the MARC night and 10% for five fields, and at 1% changed, 15% and 25%.
The hard part is the changed records' partners. They lie in every segment, and every giant has a changed member every night.

Unless stated otherwise, figures are seconds of one thread that runs the diff and the round for five workers, without a network, on a busy AMD EPYC VM. Equal runs differ by up to a quarter.
"MARC" is that night at scale 0.002: 1.8 million records, whose full job takes 71 to 76 s. "Five fields" is scale 0.01: 9 million records, and 48 to 60 s. Its deletions were not loaded.

## One round, not two

A made-up key that all unchanged records share would keep their pairs out of every block, with almost no new code. But no set of shared keys keeps the versions that came apart from
those that went, while each kind still meets itself. So that design needs two rounds, which normalize, send and index every partner twice. Those steps are over half of the cost below. It was not built.

Instead each entry ends with one byte for its record's kind, and a block lists its members by kind. Ownership is untouched, so wide records and keys that go first only had to carry the byte along.
A big key has three rows in the matrix, which the existing cuts and gather tasks treat as three blocks.

## What to keep between nights

Each design is the final code with a part of the stored analysis withheld. Two runs each.

| MARC, kept from the parent | 0.1% | 1% | one copy on disk, beside a result of 65 MB |
| --- | --- | --- | --- |
| Nothing: make all keys, and normalize only the partners | 30.0, 34.2 | 37.6, 39.1 | 0 |
| The big blocks' sub-blocks | 20.3, 22.0 | | 82 MB |
| Key hashes | 16.4, 17.4 | 25.3, 27.8 | 45 MB |
| Both (chosen) | 7.2, 7.9 | 12.2, 13.6 | 127 MB |

Five fields keep 94 MB of hashes and 16 MB of sub-blocks, beside a result of 153 MB. Sub-blocks shrink with the square root of the scale, and hashes do not.

A full job already stored its sub-blocks, and only has to keep them. Making the hashes is 0.9% of the samples in a five-field job's profile, which covered its first 50 s.
Storing their three copies is estimated at 1% more. The machine's noise was too large to time that difference.

**Stored blocks alone would have gained little.** A giant's members also share keys such as title and year, in blocks of thousands that own almost no pair. Those keys pass a plain filter, and the members would be normalized after all.
So the filter knows, for such a key, a stored block that all its changed records are in. Leaving a record out must never rest on a 32-bit collision, so the hashes name big keys by their exact numbers.

**Dead rows get no hashes.** Covering them would cost a full job up to twice the keys, and a dead row may be bad input. The hashes say which rows they lack, and a scan adds those that an undo has revived.

**32 bits** will let other keys through at full scale: an estimated 0.75% of MARC records at 0.1% changed, beside about 2% that are wanted. A fifth byte would cost every full job a quarter more bytes.

## Thin tiles

Every rectangle of four nights was scored in each way. Cells are µs for each unchanged member, in sub-blocks of 1,500 or more.

| pairs a member | five fields: pair by pair | index and tile | MARC: pair by pair | index and tile | the tile's sides swapped |
| --- | --- | --- | --- | --- | --- |
| 2 to 3 | 0.9 | 1.8 | 8.3 | 10.1 | 14.3 |
| 5 to 6 | 2.1 | 1.3 | 11.5 | 8.7 | 14.8 |
| 22 | 6.7 | 1.4 | 25.9 | 11.4 | 18.1 |
| about 200 | | 2.7 | | 12.2 | 20.7 |

The first guess was the triangles' break-even of 15 to 32 pairs a member. It is about 4. Moving it, with a cheaper index of long lists and unranked columns, took MARC tiles from 5.4 s to 3.1 at 0.1%.
By itself it took five-field tiles from 1.7 to 1.35. Not ranking the columns gains about 8% of MARC tiles, and makes a five-field layer up to 14% larger.
One tile for both kinds of changed rows would save about 0.3 µs a member with five fields and 0.7 with MARC. Its pages would have to end between the kinds, so it was only timed.

## Splitting by bytes

The first night at 1% took 24 s, because it ran a second round. So did the full job on those records: 96 s against 71. A block just below the size from which blocks were split could not stay whole. Its kind was not looked up; about 3,000 map sheets fill a count task's 24 MB.
Blocks are now also split from 512 KiB of mean records on, or about 560 MARC records (d10ddcee). The night fell to 14 to 15 s, and at 0.1% from 9.8 to 7.2 to 7.8, as 82 blocks are stored instead of 23.
A full job that would not have needed the second round pays about 2% for that, by its stages' times in one run.

## What failed

- **Copying only the wanted rows out of a column** (4b6747ec, reverted). Five fields took 5.8 to 6.7 s against 5.1 to 6.7, and MARC 8.6 to 9.5 against 9.5. Zstandard is four fifths of reading, and cannot skip rows.
- **Probing without branches** was expected to cut 12 ns a key to 3. It went from 4.4% of the night's samples to 3.8% at 0.1%. It was kept for filters that outgrow the cache.
- **Match files for thin tiles** (31f6afce, reverted). Every layer lists the ids of its giants again, and a reader of matches decodes them. In `benchmarks/layers.py 0.0003 --marc`, reading the matches of 30 layers took 1.8 to 2.4 s against 2.3 to 3.1, and 0.6 to 1.0 for a full job's result.
  But each night cost about 0.5 s more, in one run of each. In both runs, the nights' cost did not grow with the layers.

## Where it stands

Processor seconds of five one-thread nodes on four cores, for the whole job.

| input | full job | 0.1% | 1% |
| --- | --- | --- | --- |
| MARC, scale 0.002 | 144, 119 | 15.7, 17.7, 20.3 | 34.5, 32.5 |
| MARC, scale 0.0015, before the last tuning | 107, 101 | 16.7, 12.3, 13.9, 15.3 | 27.0, 26.2 |
| Five fields, scale 0.01, the same | 77, 72 | 10.4, 11.0, 10.1 | 16.8, 18.4 |
| 129,000 real records of the U.S. Government Publishing Office, the same | 15.7, 15.2 | 2.7, 2.9, 3.6 | 5.5, 4.8 |

Only five fields at 1% meet their aim. No worker did over 1.19 times the mean comparisons. Planned for 985 workers, five fields have a balance of 1.11 and save 2,200 files, where their full job saves 14,600.

The MARC night's 6.4 s on one thread are 3.1 for tiles, 1.3 for decoding segments in the diff and in the scan, 1.3 for normalizing partners, and 0.7 for the rest.
Split blocks hold about 15% of its records, and by the generator's sizes would hold 1% at full scale. That gives an estimate of 5% there; it was not measured.
With five fields, decompressing nearly every segment twice is 36% of the night. One shared pass would need the diff to wait for the filter, and is the next thing to try.

| changed | 0.1% | 1% | 5% | 20% |
| --- | --- | --- | --- | --- |
| MARC, one thread | 6.3, 6.6 | 12.6 to 14.0 | 25, 32 | 63 |
| Five fields | 4.7 to 6.7 | 9.8 to 10.9 | 23 | 49 |

So a round costs as much as a full job at about a quarter of the records.

## Checks

`ChangeRoundTest` compares five nights in a row with brute force, and passed 900 seeds. Of six faults planted by hand, its 24 usual seeds found three.
A cover that ignores the order of owning, and hashes that lack revived rows, now have tests of their own. The sixth fault cannot show, as a stored block lists its newest members first.

## In detail, as of release 0.6.0

### Stages

| stage | does | in the code |
| --- | --- | --- |
| own-keys, filter | Put the key hashes of the changed records into a Bloom filter. It takes 13 to 64 bits a key, and at most a quarter of a task's memory. | `match/FilterStages`, `analysis/change/KeyFilter` |
| keys | Writes the entries of the changed records. Of the unchanged records, it normalizes only those whose hashes pass the filter, and sends them only to those blocks. | `analysis/PartScan` |
| gather | Stores each kind of a big block's members in sub-blocks of its own. The unchanged members of a stored block do not travel. | `match/ChangedBlocks` |
| retire | Finds the members that went in the stored blocks, by their ids. Their number must equal the matrix's. | `analysis/RetireWork` |
| tiles | Scores changed sub-blocks against the others. A task takes tiles of several blocks, so a layer has few files. | `match/ChangeTileWork` |
| count, light | Count and score the other blocks, without the pairs of two unchanged members. | `analysis/change/Mix`, `match/LightScorer` |

The diff and the round share one decoding of a segment (`match/ReadAhead`). If the diff has few rows to compare, the stages `ahead-own-keys` and `ahead-filter` first make the filter from the stored key hashes of those rows.
The diff then keeps an *excerpt* of each segment that it decodes, with the rows that pass, and the keys stage reads the excerpt. If over a fifth of the compared rows prove unchanged, the round makes a tighter filter of its own.

Once the tiles are counted, the round estimates their cost against a full job's, and gives way to the full job if that is cheaper (`match/BreakEven`).

A giant's members have many other keys in common. If all changed records with such a key lie in one stored block that owns its pairs first, the key does not pass for that block's members.

A rectangle with fewer than about four pairs for each member is scored pair by pair, since a tile's index would cost more (`match/ChangeScorer`).

A block that has grown too large to stay whole becomes big in a second round, as in a full job. Later rounds split it at once, and the next full job stores it.
