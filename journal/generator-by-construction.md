# A generator whose pair count needs no records

## Problem

The full night must be made by 1,000 machines that do not talk to each other, and its pair count must
come from something other than the engine. Random titles cannot give that. With over 100 million
blocks, 12-character openings drawn from a vocabulary would collide by accident, and finding those
collisions is the engine's own grouping job.

## Options

1. Make records at random and count with a second distributed program. Rejected unbuilt: it would be
   a second engine, with its own bugs and a full exchange.
2. Make keys unique by construction, draw each small block's shape at random, and add up the blocks.
   Rejected unbuilt: locating record n needs a prefix sum over 130 million blocks.
3. The same, with shapes from a repeating deck of 8,192. Chosen. Locating a record is a division and
   a binary search, and the count is one pass over the deck plus a sum over some 32,000 big blocks. The
   command counts the full night in 1.2 s on one core, start-up included. Only shapes repeat, never text.

A title opens with five syllables that spell a permuted block number. A stray gets an inserted `x`,
which no opening has, at a place that no other member of its family uses. Identifiers are permuted
record numbers. A Feistel permutation maps positions to record numbers, and its inverse gives any
record's id, so the brute force for a sample makes only that sample's possible partners.

The price: big blocks have no strays, and only the ISBN giant joins big blocks to small ones. The
engine's own property tests must cover wilder overlaps.

## Is it hard enough?

Constructed openings could have made scoring easier than in the peers' benchmark generator. Both were
measured on blocks of 17,889 records, over 100,000 random pairs a block, with RapidFuzz:

| block | different titles | title pairs at 0.88 or more | between 0.86 and 0.90 |
| --- | --- | --- | --- |
| ours, distinct (3 blocks) | 17,754 to 17,770 | 3.4 to 3.8% | 15.5 to 16.2% |
| peers', distinct (3) | 17,756 to 17,769 | 3.6 to 3.8% | 15.9 to 16.2% |
| ours, repetitive (2) | 300 | 3.6 to 4.7% | 17.2 to 17.9% |
| peers', repetitive (3) | 300 | 4.3 to 4.8% | 16.3 to 19.3% |

They are about equal. Ours adds scripts, accents, capitals and lists.

## Speed

The guess was 2 s for a part of 900,000 records. On one core of a busy machine it took 6.9 and 8.6 s,
start-up and JIT included. The profile blamed cache misses on 30,000 separate word strings, but packing
them into one gave only 6.3 and 7.7 s in alternating runs. The rest is spread over string building.
Generating happens once, before any timed job, so it stays in readable strings.

The brute force for 1,000 sampled records of the full night, 5.9 million pairs, took 49 s on four cores.
