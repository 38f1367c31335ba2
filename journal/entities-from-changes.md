# Entities from changes

[Repairing entities](repairing-entities.md) has replaced this design.

## The problem

Once a job cost only what had changed, its entities were the larger step: 17 processor seconds beside a job of 10, for nine million generated records.

## The design

The usual stages run on the dirty records alone, behind a Bloom filter. So rules, overrides and giant components need no second implementation.
A component that passes the filter by chance is redone. A record that passes by chance is dropped at its home, which knows the exact set.

Rewriting every part would have stored all rows again each night. A part has one cumulative patch instead, which names dead rows by their places, so a reader hashes nothing.
Only rows that differ enter it, so a dirty giant that comes out the same costs no bytes. A full run folds the patches.
The two limits, half of the records dirty and a patch row for every fourth record, are judgements and were not tuned.

## What it cost

Processor seconds of five nodes on four cores of a busy machine, for `entities` with its export to CSV, after nights with about 0.1% changed. Each figure is one run.
The generated night had 9 million records, and only twelve sources' deletions were loaded. The MARC night had 1.35 million.
The nodes were still compiling, which took 0.2 to 2.7 s of each figure. The last night of each row ran under the profiler, as did the full runs of the first row.

| version | generated: full | its next nights | MARC: full | its next nights |
| --- | --- | --- | --- | --- |
| The first that worked | 16.9 | 14.0, 14.5 | 11.2 | 8.3, 7.0 |
| With the three changes below | 19.7 | 11.6, 10.6, 10.0 | 11.7 | 6.3, 5.8, 5.5 |
| The same, with nothing changed | | 3.5 | | 1.9 |
| The export alone | 3.3 | 3.2 | 0.9 | 0.9 |

I expected the filter alone to save two thirds, and it saved a sixth. At 0.1%, nearly every segment, section and tile has a dirty record.
The changes were timed together, so their own gains are given as profile samples of 4 ms, on the generated night:

| change | before | after |
| --- | --- | --- |
| The job keeps the versions that went and came, so the snapshots are not compared again | 412 | 60, for settling dead rows |
| A full run lists the matches of tiles that have few | 496 | under 35 |
| The mask is consulted only for records that pass the filter (all dictionary look-ups) | 96 | 46 |
| All tasks; a full run had 2,686 | 1,739 | 760 |

The second full run was dearer than the first. So was the export, which had not changed (2.4 s at first), so I cannot tell what listing the tiles' matches costs.

Afterwards, `records` stopped copying all live rows of a segment to pick a few. That copy was 96 of the MARC night's 413 samples in tasks. The change was not timed.

## What is left

The aims were a third for the generated night and a quarter for MARC. Both are at about half. [A later entry](fixed-costs-of-entities.md) goes on from here.

- The export is a third of a generated night. The CSV writer turns each id into a string and back.
- Under `apart_below`, the few records that must be scored again lie in nearly every segment, and each segment is decompressed whole.
- The earlier parts are read twice, and all ids of the result and of the snapshot once.

I considered treating each old component as a star, and scoring dirty ones again from their records, which needs no scan of the result.
It fails as soon as one large component is dirty, and at full size one always is. It was not built.

## In detail, as of release 0.6.0

### From changes

If a job built on an earlier one whose entities are stored, only the components that have changed are computed again. The rows are exactly those of a full run.
So read a job's entities, or publish it, before you drop the job that it built on.

A record is *touched* if it was added, changed or deleted, if it has a match in a new layer of the result, or if an override on it has begun or ceased to act.
The touched records and all members of their earlier components are *dirty*. No match and no override connects a dirty record with a clean one.

| stage | what it does |
| --- | --- |
| `touched` | Sends the touched ids to their homes. Each job has kept the versions that went and came. |
| `dirty-components` | Finds the touched records' components in the earlier entities. A Bloom filter of those goes to every home. |
| `dirty-records` | Finds the members of those components. A Bloom filter of them goes to `scan`. |
| `scan` to `split` | Run as above, on the dirty records alone and with only as many homes as those need. The last full run has listed the matches of the tiles that have few, so `scan` does not decode those again. A dirty component is redone whole, because a deletion can free a join that a rule forbade. |
| `dirty-rows` | Sends the new rows, and the sizes of their entities, to the stored parts. |
| `save` | Stores one *patch* for each part: the rows that have gone since the last full run, and those that have come. It also updates the list of the largest entities. All entities are counted again only if changes have cut that list below 100. |

A reader needs at most two files for a part. Each job keeps the files that it needs, so any job can be dropped.

The entities are computed in full in these cases:

- The job built on no other, or no kept job that it built on has entities for the same lowest score, weights and rules.
- Over half of the records are dirty, the patches have a row for every fourth record, or the filter would cost the workers more than it saves.
- The job has `one_per_source`, and the data set has batches both with and without a source.
- A file of the earlier entities is lost or damaged.
