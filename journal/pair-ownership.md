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
