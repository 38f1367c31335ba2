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
