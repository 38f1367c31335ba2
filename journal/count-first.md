# Count first: a sample, a matrix, and sorted runs

## Problem

The goal was a cheap pass that counts a block distribution matrix. At 926ce17 there was none. Whole records were shuffled
before anything was counted, and each giant passed whole through one worker. On 1,000 machines no giant was scored in the
first 26 s of a 43 s night. A block had to fit in a quarter of one heap, and counting the owned pairs of 800,000 members took 46 s on one thread.
That design still runs at 926ce17.

## Finding the big keys

| option | verdict |
| --- | --- |
| Exchange all bare keys, and count them exactly | Exact, but an all-to-all exchange of 16 bytes a key before anything else can start. Not built. |
| Send the leader every key of one record in 4,000 | 8 MB through the log, and it misses 2% of blocks of 32,000. Not built. |
| Draw one record in 32, and report only keys that a part drew twice | Built. About 100 keys a worker on the night. |

The denser sample costs little more, as decompressing the key columns is most of the work either way. A part does not report a key that it
drew once, so the plain sum is five times too low for a scattered block of 4,096. `BigKeySelector` adds the single hits that the share of
reporting parts implies. A key that is listed needlessly costs only its cells, since the matrix then has its exact size.

## A block that the sample missed

The first plan was to split such a block where it was counted, as before. That is a second way to split, with earlier keys of another form,
and it still needs a third for blocks that do not fit. We kept only the third: the key is appended to the list, and the keys stage runs again.
Tiles of the first round stay valid, because an appended key owns pairs only after all earlier ones.

A second round costs a whole exchange, so it must be rare. A missed block therefore stays whole unless it does not fit in memory, would hold a
thread for half its share, or leaves the plan over 1.15 times the mean. Large whole blocks are tasks of their own, so the planner can place them.
The sample finds blocks well below those sizes. No run of the night had a second round; tests force it by hiding keys.

## Owned pairs from counts

Only earlier big keys take pairs from a big block, so its members are counted by their set of those. The night's blocks have at most two sets, and
the leader multiplies. People data is different: a common surname meets hundreds of big first names and towns, and the sets would be
as many as the records. Past 16 sets the matrix keeps only the size, and tasks count each tile from the stored keys, 64 pairs at a time.
Each slice stores its keys apart from its fields for that.

We considered making that stage the only path. It adds a barrier before the first tile of every night, and `preview` of two nested blocks of
10 million would count 5e13 pairs instead of multiplying four numbers.

## Measured

Sixteen real machines of one core, with the night's work on each. Only this change (4c4f958), against the figures of 926ce17:

| | 926ce17 | count first |
| --- | --- | --- |
| jobs, seconds | 23.2, 21.1 on another cluster | 26.3, 24.3, 23.5 |
| first tile, seconds | 8.3 | 10.8, 9.3, 8.3 |
| idle | 10% | 8.1, 8.7, 7.9% |
| copies over the bound | | 2.25, 2.33, 2.30 |

On these same machines 926ce17 took 25.2 s for a first job, idle 13.6%, with copies at 2.64. It began before one of the 16 loads had ended, so it lacked 12% of the pairs.
So on a small cluster the matrix gains next to nothing by itself: the cores were busy before. We had expected gathering to take a second. It took five, because its
requests queue behind the small blocks' exchange on the same core.

The same machines with 512m nodes (`benchmarks/large-blocks.sh`), none of which 926ce17 can do:

| block | seconds |
| --- | --- |
| `preview` of 10 million records; with another of 5 million inside it | 3; 2 |
| a job on 1 million records of 100 bytes, 5e11 pairs | 25 |
| a job on 2,000 records of 500 KB | 148 |

The last is slow because a sub-block holds four records, and each of 125,000 tiles prepares its two sides again.

## A mistake that the coverage check caught

The manifest's expected pair count was at first taken from the planner's loads. Light slices divide a shard's pairs and dropped the remainder, so 25 tests
failed with "expected 4769, found 4770". The expected figure now comes from the counts, as it should: a check against the plan would have hidden the planner's own faults.

## In detail, as of release 0.6.0

### From `load` to `entities`

1. **Load.** The receiving node cuts the files into pieces, which it and up to four idle nodes parse and store as column segments.
   It joins their ids into an index. One log entry confirms the batch ([data sets](../docs/datasets.md)).
2. **Snapshot.** One log entry starts the job and pins the batches confirmed so far. Batches with
   overlapping ranges of ids are settled into bitmaps of dead rows.
3. **Sample.** The snapshot is read in *parts*, one to a task. Each draws one record in 32 by a hash of its id, or more from a small input, and reports the keys
   that it drew more than once. A large segment ends with a copy of those records, so the rest is not read. The leader lists up to 1,024 *big keys*, whose blocks are worth splitting.
4. **Keys.** Each record is normalized and written as one *entry* for each of its keys: its id, its compared
   fields and its earlier keys, in a prefix code that the sample has trained. A key that is short in that code travels as its values, and any other as its hash.
   A field leaves out the prefix that the record's first key spells. [Large records](../docs/architecture.md#who-owns-a-pair) have another code, and send their keys first.
   Each part counts its entries for every big key. Those counts are the
   **block distribution matrix**, which `preview --matrix` writes out. The stage `key-hashes` stores a hash of every key [for the next job](../docs/architecture.md#later-jobs).
5. **Gather.** The matrix cuts each big block into *sorted runs* of up to about 65,536 records or 8 MiB, which different workers sort and store.
   A *sub-block* is one slice of each of up to four runs, and has about 4,096 records, or fewer in a small job. No block has to fit in memory.
   Beside it, `first-members` finds one member of each big block, from which a report can spell the key.
6. **Plan and tiles.** A *tile* is a sub-block with itself or with another. Tiles are assigned greedily by owned
   pairs, largest block first, in *patches*: the tiles among a few sub-blocks. Each worker gets an [equal number of pairs](../docs/architecture.md#scheduling), from the
   cheap blocks and from the costly ones. It [scores](../docs/architecture.md#scoring) them whenever it has nothing else to do, and stores the level codes of every pair.
7. **Count and light.** Once the big blocks are gathered, all other entries travel to the buckets of their keys. Each shard of buckets is grouped into
   blocks, and the pairs that each owns are counted. *Light* tasks then score those blocks whole, where they were counted.
   Blocks that are tiny beside a worker's tiles need no plan, and are scored as soon as their shard is counted (`light-early`), if the workers' shards are about equal. The others are assigned greedily by pairs.
8. **Commit.** The leader checks coverage, stores a manifest, and has the store confirm three live
   copies of every file. One log entry publishes the result.
9. **Read.** A log entry holds the job for the reader, so a drop takes no file from it. Records are found and files
   are filtered on a node that holds them, and on a second if that one is late. Entities are a second run over the result, stored for later readers.

If the count finds a block that the sample missed and that cannot stay whole, its key is added to the list and steps 4 to 7
are repeated. The tiles of the first round stay valid.

These are the steps of a full job. A later job [builds on an earlier one](../docs/architecture.md#later-jobs), and takes them only for what has changed.

`preview` counts and plans from keys and ids alone, and scores a small `size-sample` to estimate the size of the result.
