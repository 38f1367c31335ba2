# The waits of a round's job

## The problem

On 270 machines, a round of some 70 changes spent a median of 0.93 s in its job, and a tenth of the rounds 1.8 s. A call took 4 to 16 ms, so the time went into waits that follow each other.

| stage | median, ms | what it waited for |
| --- | --- | --- |
| `change-tiles` | 318 | One read for each stored sub-block. It began only after all partners had been fetched. |
| `change-retire` | 174 | The same reads, for the members' ids. One task read for 470 ms and computed for 16. |
| `change-keys` | 156 | The partners' rows |
| `diff-look-up` | 120 | The new batches, 32 at a time; then the ids; then their rows |
| `change-look-up` | 53 | The changed records' keys |
| `change-witnesses` | 46 | A segment of each source with a deletion, for a warning |
| `join-sub-blocks`, in one round of 30 | 273 | One read for each small sub-block |

## How we count

`RoundWaitsTest` plays rounds of 120 changes in 60 sources, with deletions and a giant. `WaitCounter` gives each run's longest chain of stages, and of waits for stored files.
It takes only the run's own files as local. A real leader also holds what its earlier rounds saved, such as the result's head and the newest layers, so it waits two or three times less.

| the job, median and worst of 20 rounds | stages | waits for files |
| --- | --- | --- |
| Before | 8; 10 | 18; 37 |
| A task fetches its sub-blocks side by side (`SubBlockReads`). Tiles waited 3 to 6 times, and now once. The witnesses hid the gain. | 8; 10 | up to 18; 38 |
| Keyless records are counted by source (`KeylessCounts`). | 8; 9 | 11; 14 |
| Stored blocks go first (`StoredTiles`), which saves at most one. The new batches and the layers of a merge come in one wait (`FetchedRanges`). | 9; 10 | not counted apart |
| Sub-blocks are joined beside the look-ups. | 9; 9 | 8; 9 |
| The main pass starts before that of the stored blocks, and not after its tiles. | 8; 8 | 7; 8 |

The test's giant has 3,000 members. One of 200,000 has some 50 sub-blocks, so its chain was far longer, and is now the same.
Only the stages that score pairs leave the leader's process, so the number of stages matters little.

On 270 machines, the median job then took 108 ms, and a tenth over 278. That build lacked the last row, and had many other changes. Its rounds were also smaller, as they came several times as often.
On five local nodes with 1.8 million records and 50 changes a second, the median job took 244 ms before and 208 after. Those are single runs on a shared machine, and the second has other changes too.

## The warning of sources without a key

A source surely has a key if it has more live rows than keyless records. The old bound was the count of the whole catalogue, which most sources are smaller than.

| option | verdict |
| --- | --- |
| Read the witnesses beside the other stages. | The leader would still fetch and decode a segment for each source, in each round. Not built. |
| Store each source's keyed records. | A version that went does not tell its batch, and an unchanged record can move into a source. Not built. |
| Count keyless records by their ids' first part. | Ids that were loaded without a source could give each record a count of its own. |
| **The same, by 4,096 hashes of that part** | Chosen. The counts are exact under addition and subtraction, and a collision only weakens the bound. |

The stored analysis and each head have the counts, a few bytes for each source with a keyless record. Witnesses remain for sources beside large batches without a source, and for those that mostly lack keys.

## Stored blocks go first

The tiles of a stored block need the changed records and the stored sub-blocks, but no partner. A round of up to 2,048 versions, or 512 for each worker, now makes a pass over only the changed records, with the usual stages and checks, and submits those tiles. The main pass runs beside it, and leaves the stored blocks out.
That costs one more light stage, of 6 ms on local nodes, and prepares the changed records once more. Larger rounds keep one pass. We did not measure where the two break even.

The limit was 2,048 at first. On 270 machines, a dump's round of 6,176 changes then took 1.1 s for its partners, 0.7 s to find the members that went, and 1.0 s for its tiles, one after another, on workers that mostly waited. We have not timed the higher limit there.

## Wrong guesses

- Looking the new keys up together with the ids seemed to save a wait. But the keys of the versions that went are known only from their rows, and nearly every round has one that no new version has. The chain would be as long.
- Keeping the last round's files in a cache seemed needed. The leader is the first holder of all that its small runs save.

## What stands in the way

Four waits depend on each other: the new batches, their ids, the old rows, and the keys. Then come the partners' rows, and beside them the giant's ids and its tiles, unless those are cached.

- A table from an id straight to its row would save one wait, and cost every full job a third table.
- The tiles could begin before the keys are looked up. But the number of workers follows all comparisons, by the guarantee on balance, and the look-up bounds those.
- A tile task computed for 83 ms on average, and for 30 to 50 where it read little. A sub-block that is not kept must be prepared first.
