# Searching a publication without a run

## The problem

`match` should score one record against five million in 0.09 s. A run writes log entries and syncs files, so `match` and `find` are file tasks on the holders.
But only a run could list a snapshot's dead rows.

## Options

Only the chosen design was built. The others were ruled out by reading the code, not by measurement.

| question | option | verdict |
| --- | --- | --- |
| Which rows are live? | Store the settled pieces at `publish` | A compaction moves the segments of pinned snapshots, so the list would go stale. |
| | Search all rows, then ask the batches' indexes about the finds | Chosen. `publish` gains no stage. A dead row may be one that the job would refuse, so `UsableRows` skips such rows. |
| Where are pairs scored? | On the holders | Every segment's task would receive and normalize all new records. |
| | On the node that got the request | Chosen. Only candidates travel, but one thread scores them, so requests have limits. |
| How are candidates found? | A new index by key | It would cost every publication time and space. |
| | Probe the job's stored key hashes | Chosen. The publication only keeps their files. The probe grows with the data set. |

## A wrong guess

The first version took a row without hashes for dead. But a job that finds no change keeps its parent's hashes, even if an `undo` has revived an equal row that those lack.
`match` would have missed that record. `PublishedKeys.complete` now tells such jobs apart, and their unhashed rows are candidates.

## Measurements

The data was `generate --scale 0.0056`: 5,040,000 records, with 29,938 in the largest block. One node had four threads on four cores of a busy machine.
The job was dropped first. Requests used one kept connection, with records drawn from the data.

| request | seconds |
| --- | --- |
| `match` of one record, three rounds of 60: median | 0.083, 0.067, 0.066 |
| the same: 90th percentile | 0.37, 0.39, 0.32 |
| the same: slowest | 0.63, 0.43, 0.41 |
| `match` of 100, 1,000 and 10,000 records, once each | 0.72, 2.0, 11.7 |
| `find` of a word that no title has | 0.50, 0.48, 0.46 |
| `find` of a common year, first 20 | 0.043, 0.024 |

The median meets the target, and the slowest tenth does not. Those requests are probably members of large blocks, whose candidates lie in most segments; they were not profiled.
Reading the job's stored blocks would spare those segments, but the publication would have to keep the blocks too.
