# Rounds without scans

## The problem

With the tables `rows` and `keys`, a round found its partners by look-ups. All around it still grew with the catalogue, or with the number of rounds:

- It read one copy of every inherited file, and all result files again to check its mask.
- It rewrote the whole mask, manifest and analysis, and its commit named every file.
- The diff settled each changed source, and decoded a segment for each changed row.
- Each round that touched a giant read and indexed all its members, and left it one more sub-block in two more files.
- After 30 layers it ran in full. Six comparisons were cut for all workers, and run twice to even them out.

## What was chosen

| question | chosen | instead of |
| --- | --- | --- |
| What went | The table `gone`, with id and round under each key and under the id. A part's reader scans its keys' spans, and a short file of any keys probes its own ids. | A table by result file, which needs to know the files of an id. Ids alone would cost a reader of the base a probe for each member. |
| Folding small layers | Their files are joined end to end, and each section names its round. | Scoring the live versions again, which costs a giant's pairs once more and needs a second pass through the flow. Joining frees no outdated pair, so only a new base does. |
| The manifest | A head with the small layers, over shelves that merge geometrically. The store keeps what a shelf lists. | A file for each layer, of which a reader would open thousands |
| The analysis | A head over shelves of changed blocks and a base, which the leader keeps decoded | A table of blocks. Its rows would hide references to files, and the base's pieces would still have to be read. |
| The diff | The new batches' indexes give the ids, also of deletions, and `keys` the old rows. Over 32,768 new rows of one source go to the old diff. | Cutting a large load by hashes, where each slice decodes all its segments |
| Sources without a key | The records without a key are counted exactly. A source with more live records than that is not read. | The best rule's count. Under the MARC preset that leaves 14% in doubt, so a deletion read most sources. |
| Large layers of `rows` | Their numbers do not overlap, so they are listed as one and never copied. | Merging them in the background |
| Giants | The cache of `match` serves rounds too, and a sub-block's tiles go to the holder that keeps it. Members that are gone stay in it, as skipped columns. | Preparing again after each change |
| The independent count | It runs each time that 3% of the records have gone, or when a fold rewrites all of `gone`. So its cost follows the changes. | Every round |

The right-hand column was weighed by reasoning, and not built, except for the best rule's count.

The price of reading no inherited file: damage to all copies of a result file passes to later jobs until a read, `verify` or the scrubber finds it.

## Measured

The job alone ran in one process and one thread, on the MARC night with the generator's changes, one record a round. The machine had a load of 60 to 200, so trust the counts and not the times. Each figure is from one run.

| median of 60 rounds | 180,000 records | 900,000 |
| --- | --- | --- |
| Bytes read before | 64.8 MB in 548 reads | 281 MB in 1,498 |
| Bytes read now | 171 kB in 50 | 179 kB in 48 |
| Bytes written before | 32 kB in 10 files | 45 kB in 9 |
| Bytes written now | 19 kB in 7 | 21 kB in 7 |
| The same as a mean, with full jobs and folds: before; now | 1,155 kB; 42 kB | 4,368 kB; 59 kB |
| Processor time now | 41 ms | 46 ms |

"Before" had the tables already, and its rounds are the first 60. "Now" has rounds 61 to 120, and keeps the node's cache from one to the next, as a cluster does.
Without that cache, a round of 220 changes on 900,000 records took 2.6 processor seconds and read 54 MB. With it, the round took 1.0 s and read 29 MB.

A chain of 4,000 rounds of one record on 900,000 ran without a full job. Longer ones were not run this way.

| median of rounds | 501 to 1,000 | 3,501 to 4,000 |
| --- | --- | --- |
| Processor time | 24 ms | 23 ms |
| Bytes read | 205 kB in 55 reads | 246 kB in 64 |
| Bytes written | 20 kB | 21 kB |

`RoundCostsTest` holds bytes read and written within 1.5 times at ten times the records, and the files of 400 rounds in a giant within 60 of the first job's.

### Where a round's time goes

For one record on 180,000, with about 32 ms of processor time:

| share | what |
| --- | --- |
| 14% | Summing the fields of all batches to size one task. It now sums only the changed batches. |
| 10% | Making a `Preparer` in each task |
| 10% | The tiles |
| 7% | Deriving the partners' fields |
| 6% | The tables of the entries' code. The node now keeps them. |
| 6% | Encoding tasks and decisions, and as much for decoding them |

For 220 changes a round on 900,000, a change takes about 4 ms: 55% in tiles, of which under a third prepares sub-blocks, and 21% in fetching and normalizing about 32 partners.
So 2,000 changes a second would take eight cores for the job at that size. A thin tile costs by its columns, so an edit pays twice, for the version that went and for the one that came.

A publication compares all fields, for which there is no table. It decodes a segment for each edited record: 6 ms and 1 MB each. I had costed that like a probe, at 60 µs, so 220 changes ran in one thread for 0.7 s.

## Wrong guesses

- I expected that dropping the limit of 30 layers would leave the disk within three full jobs. But seven kept jobs hold the small layers beside the file that joins them, and a small data set reached 3.2. The rule for disk now counts those layers twice.
- The first test of costs compared 20,000 records with 400,000, and found 1.6 times the bytes read. The likely cause is that a look-up reads a block of 256 index entries, which the smaller tables did not fill.

## What a review found

- The diff by look-ups had lost the check of the snapshot's count of records. The leader now adds up the live counts of just the changed sources, which the loads got from the batches' indexes. It knows none if a load was not counted, or if batches with and without a source are mixed.
- A merge stood for every batch within its span of positions. But what 0.7.0 merged spans all changes up to then, also a later batch. If that was undone after a further merge, the next job kept its records. A merge now stands only for batches before it in the list.

## Checks of a followed chain

A new base began on the newest snapshot, which no job of the chain had under steady changes, so the two could not be compared. It now takes the published job's snapshot, and catches up from there as before.
`NewBaseFlow` compares the counts of records, fields, rules and pairs, and the histogram of outcomes. That reads two heads. Comparing the pairs themselves would read both results, and `verify` does that on demand.
Halting the order at a difference was weighed, but would keep the wrong chain published, which the new base is about to mend.
A difference was at first only logged. And as a new base waited for the next change to be published with, the wrong answers of a quiet data set would have stayed. The base now notes the difference in the order before it commits (`NoteMismatch`), and is then published at once.
The note lasts as long as the order. Clearing it at the next `follow` was weighed, but those rules may build on the wrong chain. The metric is the note's time, so that the alert ends by itself.

Only a fold counted a followed job's pairs, and a data set of under about 600,000 MARC records got its new base before its first fold. Such a one now counts them in the round, once for each 3% of its records.

## What still stands in the way

- A job does not read the pairs that it inherits, as that would be the scan which rounds avoid. Damage to all copies of such a file stays unseen until a read, the count of pairs or a scrubber meets it, and the next job then runs in full.
- The leader copies both snapshots' lists of batches, and walks the analysis to sum its bytes.
- On a large cluster a round takes the first workers, and not the holders of its giant.
- A layer under 1 MiB has no index, so a look-up of one record's pairs reads all folded files.
- A table of the published records' digests and shapes would spare the publication its segments.
- One tile for the versions that went and came would save up to a third of the thin tiles' time.
