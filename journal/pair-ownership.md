# A pair belongs to its first key by rule and hash

## Problem

A pair that shares several keys must be scored once. The plan must go by the pairs that a task owns:
planned by block size, the night's two overlapping giants leave some workers at 1.10 times the mean
(see [the planner](planner.md)), and 1.65 when they hold most pairs.

## Options

1. **Heavy keys first, largest first**, as in the starting design. The largest block needs no check,
   and only heavy keys can take pairs from a heavy block. But the order depends on global counts. Every
   worker needs the list of heavy keys, and records need a second pass to learn which they carry.
2. **By (rule, key hash).** The order is a function of the record alone, so each entry can carry its
   earlier keys and a block is self-contained. The difficulty moves into counting: a giant may now
   lose pairs to any number of small earlier blocks.

## Choice

The second, as it removes a round, and the counting turned out to be easy. Within a block, an earlier
key that more than one member in 64 has is a bit set, and rarer ones are lists. Members are sorted by
their 16 commonest keys, so neighbours share one union of bit sets and whole tiles vanish. Rare keys
are subtracted pair by pair, which costs at most n²/128 steps for each key that a record has.

I had expected to need a cap on groups, with sampling beyond it. None is needed: counts are exact
for any keys. So the preview has the exact pair count, and every tile's scored pairs are checked
against a number that other code worked out before.

## Checks

`OwnedPairsTest` compares tile counts with a loop over all pairs, and `MatchFlowTest` compares whole
results with brute force under random orders of overlapping, list-valued rules.

## In detail, as of release 0.6.0

### Who owns a pair

Big keys come first, in the order of their list. All others follow by rule, and then by their 128-bit hash. A pair belongs to the first key
that both records have. Since each record brings its earlier keys along, a block can tell its own pairs
without asking anyone.

So only other big keys take pairs from a big block. The matrix counts its members by their set of those, which gives the owned pairs
of every tile. If a block has over 16 such sets, a `count-tiles` stage counts them from the stored keys.

With `link: across_sources`, a record's source acts as one more earlier key, so no block owns a pair within a source. That key does not travel, as the id tells the source (`job/LinkedSources`).
Such a job always counts its tiles in `count-tiles`. A majority vote in the matrix tells how many pairs lie within a block's largest source, so that sub-blocks are cut for the pairs that are left.

### The coverage check

| from | to | must agree |
| --- | --- | --- |
| keys | gather | Each rectangle of the matrix: its members. All together: a sum of hashes of (key, record) |
| matrix | sub-blocks, tiles | Each block's members and owned pairs |
| tiles | plan | Every tile that owns a pair is in exactly one task |
| plan | scoring | Each tile's scored pairs |
| keys, late-entries | count, late-count | The number of entries, and a sum of hashes of (key, record). No entry has a big key. |
| count | late-entries | The number of answers to probes and of requests, and a sum of their hashes |
| count | late-count | For each shard, the pairs of the blocks that requested their members |
| count | light | For each shard: blocks, members, that sum, the sum of n(n-1)/2, and owned pairs |
| matrix, count | manifest | All pairs, in the files and in the histogram |
