# A pipeline of rounds

## The problem

A round is a job (J), its entities (E) and a publication (P). [Only the next job overlapped](rounds-on-a-large-cluster.md#overlapping-rounds), so a round ended every max(J, E + P). A change waits up to that time, plus J + E + P.

## Options

The times are arithmetic, from the medians of a calm day on 500 machines (1.9, 1.0 and 2.4 s) and on 270 (0.93, 0.38 and 1.05).

| design | a round ends every | longest wait on 500; on 270, s | runs at once |
| --- | --- | --- | --- |
| Only the next job overlaps. | max(J, E + P) | 8.7; 3.8 | 2 |
| **Two rounds, each in any step** | max(J, E, P, (J + E + P) / 2) | 8.0; 3.5 | 2 |
| Three rounds, of which the latest prepared one is published (72af8cc97) | max(J, E, P) | 7.7; 3.4 | 3 |

Both were built. Three rounds gain little more, and on busy machines the third takes time from the round that is due. Two of three local comparisons had it slower than the old lane, though within their noise.
Behind a dump, either computes the next entities beside the dump's publication.

We did not join the steps' log entries. On 270 machines, 5 to 30 ms lay between one run's commit and the next one's start.

## The design

`Pipeline` has a thread for jobs and one for entities, and the lane publishes. `RoundPace` starts a job so that its entities are likely to end with the last publication. Any failure closes the pipeline, and the next one reads the log as a new leader does.

- A publication drops the fold that it adopts. Entities that named a dropped fold would run in full, so only one round gets each fold.
- The rules in force share the data set's turn among their steps. Next rules take it alone, so no further job starts while they take over.
- Our first pace counted a late step as ending now, and so held the next job back for as long as that step stalled. A test hung on it.

## Archives

An archive's work follows the changed records, so fewer archives would save little. On 270 machines its tasks took 50 s for 13 publications, nearly all in reading. By the code, each changed record fetched a segment.
The holders now take those images (`StoredImages`). We have not timed that by itself.

## Figures

Two clusters of five nodes ran side by side, each on two cores of a busy machine, with 180,000 records of five fields and 20 changes a second. Every audit passed.
The figures are where the slowest 1% begins, in seconds, in three calm parts and one with dumps of 5,396 and 3,892 changes. The new builds also [compare dumps](a-dump-by-its-changes.md) the new way.

| cores of the new build | old lane | new |
| --- | --- | --- |
| second pair; three rounds | 5.0, 3.1, 1.9; 8.7 | 6.6, 3.0, 2.2; 12.9 |
| first pair; three rounds | 6.5, 3.1, 3.3; 7.7 | 6.3, 2.0, 2.0; 7.9 |
| second pair; two rounds | 7.3, 4.4, 3.4; 7.0 | 7.9, 4.1, 3.3; 8.1 |

With 900,000 records on four cores, one after the other, the old lane had 4.1, 2.1 and 5.3 s, and three rounds 6.5, 2.5 and 6.8.
**These runs show no gain, and do not rule out a loss beside dumps.** The second pair was the slower one in both runs that swapped them. All cores were full, and a pipeline can only use what is idle.
