# Cheaper joins in factored tiles

This follows [factored-tiles](factored-tiles.md). With AVX2, joins were two thirds of a tile of varied titles and nine tenths of one of map sheets.

## Method

One thread scored up to four sub-blocks of 4,096 rows against each other under the preset, with `-XX:UseAVX=2`. Every version gave the same sum of squared scores.
The machine was busy, and equal runs differ by up to a third. Each figure is the best round of one run, in ns a pair.

| after | varied, generated | varied, real words | maps, generated | maps, real | one title | 1,312 real reports that differ in a name |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 17.7 | 12.4 | 24.6 | 19.8 to 25.2 | 3.0 | 15.1 |
| Lanes by length, signatures, listed hits, adders (37ba2a2d) | 9.7 | 7.9 | 18.4 | 18.6 | 2.6 | 21.9 |
| Stems (3aab5127) | 9.7 | | 11.5 | 10.4 | 2.1 | 21.8 |
| Less for each row, a second word (928ec7dd) | 5.9 to 6.5 | 5.0 to 5.5 | 7.1 to 7.6 | 8.0 | 1.7 to 2.0 | **16.6 to 17.2** |
| The earlier estimate of the limit, doubled where it counts vectors | 3.1 | 3.1 | 6.5 | 6.5 | 1.5 | |

The last runs had a quieter machine than the first: stems cannot change one title, which still fell by a fifth. So the first and the final version also ran side by side, once:

| version | varied, real words | maps, real | one title | real reports |
| --- | --- | --- | --- | --- |
| First: ns a pair; µs to prepare a row | 11.0; 4.5 | 19.3; 20.0 | 2.45; 1.9 | 14.9; 2.9 |
| Final | 5.6; 3.5 | 8.4; 10.7 | 1.86; 1.5 | 13.9; 2.2 |

Shares of the profile separate the changes of the second row, for generated varied titles:

| join | ns before | after |
| --- | --- | --- |
| Edit distance up to 12 | 4.6 | 0.9 |
| All overlaps of words | 5.7 | 2.1, with making lines of all listed hits |

## The ideas

**Lanes hold values by length, not rows.** A text meets only the groups within the limit of its length. For one difference in length, only k + 1 diagonals can matter, not 2k + 1.
The price is that each hit must be moved to its row. Where most pairs are hits, as in the last column, that eats nearly all other gains. Those tiles were slower than before until hits between single rows got a loop of their own.

**Stems.** I expected maps to gain threefold from lengths, and they gained nothing. A sheet has two titles, and the second continues the first by a word. The alphabetical order had shared that prefix, and the order by length lost it.
All four distances between two such rows are cells of one matrix, so now one pass does the work of four.

**Containment needs no counting.** Over a dozen of the preset's levels ask whether one value has all words of the other. The rarest word leaves a few dozen candidates, and a 64-bit signature nearly none.

**Hits are listed.** Most left values have a few hits, and each had a line of 512 bytes in each test until the tile ended.

## What lost

**Ordering rows by the fields that they lack** makes many lines all ones or all zeros within a vector, which the sum can skip (f46dc894, reverted in 5a0d543c).
One title took 1.60 to 1.65 ns against 1.66 to 1.69, and the other kinds moved both ways. Testing the vectors cost what skipping saved. Pages were a fifth smaller for one title and a tenth larger for maps, without the ids.

Turning off the Vector API's checks of bounds gained nothing.

I counted the operations of a bit-sliced sum with a final transposition, and of sums in bytes. Each would save about a quarter of the sum, or 6% of a tile. Neither was built.

## The limit that was met

A tile of one title is now flat. Counting is a fifth of it, at one increment in memory for each pair. The sum is a fifth, and finding each row's lines in about a hundred tests over a quarter.

The five-field night's tiles were profiled and left alone. The sliced Jaro kernel is 78% of them, and [is within 1.4 times of its limit](slicing-jaro-by-bits.md).

## Whole jobs on a quiet machine

Commits 140a5c70 and d44ed854 ran in turn under `benchmarks/cost.py`, with 3 GiB and the preset of 0.5.0. The first run of d44ed854 shared the machine with two more clusters.

| processor seconds | before | after | aim |
| --- | --- | --- | --- |
| 40,000 varied titles: the job | 27.8, 21.8, 25.3 | 26.4, 20.7, 22.8 | 13 |
| Its tiles | 10.9, 9.8, 10.2 | 10.2, 8.1, 9.1 | |
| 120,000 of one title: the job | 40.2, 35.2, 37.0 | 49.7, 35.5, 37.9 | 34 |
| Its tiles | 32.4, 29.5, 30.4 | 39.0, 27.9, 29.4 | |

**Neither job gained more than its runs differ, and both aims are missed.** I had expected the varied tiles to halve, as they do in a warm loop. That loop would need about 4.5 s for them.
I put the rest down to compiling on five nodes, code that waits for it, and storing, but did not profile this machine. The job's other stages alone take about 13 s.
