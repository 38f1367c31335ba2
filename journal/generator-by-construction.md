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

## In detail, as of release 0.6.0

### Sizes

At scale s, records shrink by s and big blocks by the square root of s, so pairs shrink by s. With five fields and seed 1:

| scale | records | pairs | giant block | sources |
| --- | --- | --- | --- | --- |
| 1 | 900,000,000 | 666,884,689,735 | 400,000 | 4,000 |
| 0.01 | 9,000,000 | 6,665,753,772 | 40,000 | 40 |
| 0.0003 | 270,000 | 199,506,325 | 6,928 | 4 |
| 0.000001 | 6,756 | 660,767 | 400 | 4 |

Below scale 0.0001 the big blocks alone outgrow the night's share of records, so there are more than
900 million times s. A record takes about 210 bytes.

There is one source for every 225,000 records, and at least four. The j-th largest has a share
proportional to 1/j: from 101 million records to 25,000 at scale 1. A part is a run of consecutive
records, so a large source spans several parts, in files with disjoint ranges of ids. The members of
every block are scattered over all sources and parts.

### Records and blocks with five fields

A record has a title (mean 51 characters), author, publisher, year, pages, a list of ISBNs and an OCLC
number, with typos and gaps. About 10% of blocks have accents, 4% are Cyrillic and 2% Han. The 16
largest are always Latin. The job has three rules: 12 characters of the title with 4 of the author,
ISBN, and OCLC number.

- **Big blocks.** Under the first rule, block k has `400,000 * sqrt(s) * min(1, (5/k)^1.2)` records, down to 11. Its titles share a stem of 15 characters, and its authors are variants of one name.
- **Distinct and repetitive.** In odd-numbered big blocks, which hold just over half of all pairs, nearly every title and publisher differs. The others draw both from 300 values.
- **The ISBN giant.** One more block of the giants' size shares an ISBN. Of its members, 90% are also in block 1.
- **Small blocks** have 3 to 10 records. About 5% of the records outside big blocks are strays with a mistyped opening, no author or no title, which meet their block only through an identifier.
- **True entities** are editions: 1 to 4 copies in a big block, and up to 12 elsewhere.
