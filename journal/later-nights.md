# Later nights with a known pair count

## Problem

A job that builds on the night before must be measured on nights that add, change and delete 0.01% to 1% of the records,
unevenly over the sources, with a count for each night. `--changes` could only change records, and always started from the first night.

It made its changes in the deck of 8,192 families, so that the count stayed a sum over the deck. The deck has about 56,000 records,
so 0.01% was five or six shapes repeated all over the night. And the deck knows nothing of sources.

## Options

1. Add and delete in the deck too. Rejected unbuilt, for the two reasons above.
2. Draw each record's fate on each night from a hash. Rejected unbuilt: finding the touched records would take a pass over all 900 million.
3. Give each source a shuffled order of its records, and each night a window of that order. Chosen.
   The touched records can be listed, and any record's state is one permutation and a range check for each night.

Additions need a place in the plan. So every record has a spare: another copy of its edition, in a source drawn at random, absent at first.
A touch adds an absent record, and changes or deletes a present one. Windows overlap by a tenth, so that records are added and then changed,
or deleted and brought back. The count starts from the first night's, and recounts only the blocks and families that were touched.

`--changes` alone now uses the same windows, so the deck has no changes left.

## Costs

- Counting is no longer instant. A 1% night at scale 1 took 27 s on one busy core, and 13 s once only a family's strays were compared pair by pair and the streams were gone from the loop.
  `--print` does not count.
- An addition always joins a block. New keys come only from changed records that leave theirs, and from new combinations of year and pages.
- An added record's id lies between old ones. A real library would number it last, which is easier for a store that finds unchanged runs.

## In detail, as of release 0.6.0

### Later nights

`--night N --changes SHARE` switches to the N-th night after the first. Each night adds, changes or deletes that share of
the first night's number of records. `records` and `pairs` are then the totals for night N. Load the nights in order:

```sh
bin/evenmatch generate --marc --scale 0.001 --night 1 --changes 0.01 --out night
bin/evenmatch load night night/night1/changes/* --source-pattern '([^/]+)-part[0-9]+[.]'
```

| folder in `nightN/` | holds |
| --- | --- |
| `changes/` | The records that night N added or changed. In MARC, it also has the deletions, as records with the status `d`. |
| `deleted/` | With five fields, each source's deleted ids, for `delete --source` |
| `records/` | With `--dumps`, every record in place of the changes. Load all parts of a source together, with `--replace`. |
| `truth/` | With `--truth`, every record's entity |

- About half of the events are additions, 35% are changes and 15% are deletions. A tenth of them concern records that the night before also touched.
- Each night, about 30% of the sources send nothing. The busiest of the others send a hundred times the share of the quietest.
- An added record is another copy of an edition. Its id is its neighbour's with an `a` at the end.
- A changed record keeps its id and is typed anew, with other identifiers, and with another page count or in MARC another size. It may leave or join a small block.

`--changes SHARE` without `--night` only changes records, in all sources alike, and writes them to `changes/`.

Counting a later night takes time in proportion to all events so far: about 15 s for 1% of the full night. `--print` does not count.
