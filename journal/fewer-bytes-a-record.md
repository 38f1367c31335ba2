# Fewer bytes a record, for about the same cycles

This follows [entry-code](entry-code.md).

## Problem

A worker of the night spent 4.2 core-seconds on its records outside the tiles, and the target was half of that. But on the real
machines a megabyte also costs 20 ms for its two hops, so the 161 bytes of a record cost another 2.9 s. A byte of a body
travels 2.4 times, and is worth 47 ns. So bytes came first.

## Bytes

| change | what shrinks | before | after |
| --- | --- | --- | --- |
| A body leaves out the prefixes that its first key spells (`KeyPrefixes`) | a body | 51.1 | 43.7 |
| The 160 pairs of bytes that predict best are contexts of their own (`SymbolCounts`) | a body | 43.7 | 38.2 |
| Both, on the night at scale 0.001 | a record in one hop | 161 | 127 |
| A result's ids are compressed by position (`PackedIds`) | light results a record | 8.2 | 6.1 |

Every entry has its record's first key anyway, so the prefixes cost nothing but decoding that key once a block.
`PackedIds` tries both forms on 1,024 ids, as sources with names of unequal length spoil the positions.

We sized other codes on whole bodies, in bytes. They were not built.

| code | the night | DBLP-ACM |
| --- | --- | --- |
| Huffman after one byte | 51.0 | 67.8 |
| Huffman after two bytes, all contexts, fitted to the test texts | 43.2 | 51.7 |
| 3,800 trained symbols of up to 8 bytes, parsed greedily, under one Huffman code | 52.8 | 51.7 |
| 1,000 such symbols | 57.5 | 57.6 |

With 64, 128 and 256 pairs a body took 39.3, 38.6 and 37.7 bytes. Codes of at most 8 bits took no more than those of 9.

## Cycles

Nanoseconds a record, for a million records of the night in small blocks, in one process. The two commits took turns in one JVM.
These are medians of eight rounds on a very busy machine, where equal rounds differ by half. On a sixth of this input, with
nearly the same code, keys and light were within a tenth of 4803076. The limits are estimates for a core that is not shared.

| | sample | keys | count | light | sum |
| --- | --- | --- | --- | --- | --- |
| 4803076 | 247 | 1,892 | 439 | 1,838 | 4,416 |
| 366fdcd | 81 | 1,536 | 490 | 1,437 | 3,544 |
| limit | 10 | 330 | 110 | 330 | 780 |
| distance before, after | 25, 8 | 5.7, 4.7 | 4.0, 4.5 | 5.6, 4.4 | 5.7, 4.5 |

Only the sample met the target. Each segment now ends with a copy of the one record in 32 that the sample draws, so the stage
decompresses a thirtieth. In the other stages, the better code took back most of what the rest gained.

| change | by itself |
| --- | --- |
| Keys made rule by rule and written once; entries as ends of one buffer; `fold` and `prefix` by column | keys 7 to 16% less |
| Contexts of two bytes, as first written | encoding 1.6 times as dear, and keys back where it was |
| The encoder unrolled by hand, with two joins of four codes | encoding 30% less. C2 does not unroll a loop of that size, which only its machine code showed. |
| Batches of 232 members, and a memo for each block in place of hash tables | light 0 to 12% less |
| The decoder's next steps in a table of 16-bit entries, apart from the bytes (the loser is in 75846da) | light 13% less in the median, and nothing in the best round |
| Decoding in two passes, to spare registers | 3% more; not kept |
| `fold` through loops that C2 vectorizes (3fd2dcf) | nothing above the noise; not kept |
| Normalizers write in place, and make no call for a missing value | keys of the MARC preset 16% less |

The limit that we met is a shared core's rate of instructions and its share of the second-level cache. The same encoder
took 131 or 209 ns, depending on what else the machine did. The profile is flat: the largest items are
the encoder with a fifth of keys, and Jaro-Winkler and the decoder with a fifth of light each.

On one machine, bytes are cheap, so `small` gained nothing: it is [twice as fast as DuckDB](../docs/benchmarks.md#small-blocks), and the target was three times.
The MARC preset's first job still takes 1.27 times as long as at 926ce17, whose preset had fewer rules. The compilers took 40% of it on four cores.

## A preview that the new ids misled

`preview` scored its sample in the order of the ids' hashes. Consecutive ids now take almost nothing, so a block
of equal records was estimated at three times its size. The sample now keeps the input's order.
