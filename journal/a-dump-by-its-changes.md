# A dump's round costs what its changes cost

## The problem

Small changes waited 29 s behind a dump of 616 changes on 500 machines, where a calm day had 19. The job and the publication each sent the dump's whole source through `SnapshotDiff`.
That is up to five stages in a row for each, and it decodes every segment that has lost a row. An undo, and a merge across a round's snapshot, went the same way.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A second chain, so that small changes pass the dump | A publication would then have a later change and lack an earlier one, so it would be no state that the data set ever had. `--published` and the age of the backlog go by one position. The dump's entities would not descend from the published ones, so their publication would compare whole tables. |
| A dump in slices, over several rounds | It publishes half a batch. |
| The load stores what it has changed. | That holds only against the state that the load met. Two dumps in a round, an undo and a merge would still need the old way, and each batch would keep one more file. |
| **The indexes tell which rows have moved.** | It follows from the two snapshots alone, and fits into the stage that small loads have already. |

## The design

A dump keeps the base of the earlier index and adds a delta. `RewrittenRange` pairs the batches that share a base. An id can have moved only if the two deltas differ in it, or an unpaired batch names it, and `MovedRows` looks just those up in the base.
If little is shared, it merges both indexes. A dump with the same index and segments takes no task and no read.

One case is easy to miss. If a dump drops its last segment, new rows take over those numbers. A record that changes twice in a row then has the same entry in both indexes. So the ids of such segments are read too.

The job takes the earlier versions from its tables, or from the source's segments if those have under 4 KiB for each change. The publication gets the rows' places, as for a small load.
Beyond 65,536 versions or 16 million unshared entries in all, the old comparison runs as before. So a night of many dumps does not change. Those three limits are estimates.

## Figures

`SnapshotDiffTest` holds a dump of 11 changes in 500,000 records to one stage in the job and one in the publication, and the latter's reads to a fiftieth of the source. It also checks 30 histories of dumps, loads and undos against two maps.
Local days with dumps of thousands of changes [showed no gain](a-pipeline-of-rounds.md#figures) that the noise would not explain.

## Wrong guess

We took the comparison for most of a dump's round. On 270 machines, a dump of 6,561 changes in a small source spent 0.5 s of its job's 4.2 on it. Its entities took 4.6 s, nearly all in look-ups.
So this design helps large sources with few changes. **A dump of thousands of changes still holds the small ones up for as long as its changes take.**
