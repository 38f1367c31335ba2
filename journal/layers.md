# Rows with the same value share their exceptions

Times are processor nanoseconds a pair on one core of a Zen 5 whose other cores were busy (load 30 to 450 on 32). Versions ran in one JVM and scored
each tile in turn, so ratios are good to about 3%, and single times only to a third. Bytes are of the pages, without ids.

## Problem

On real machines, tiles took 3.4 of a worker's 7.2 core-seconds of tasks. Storing hits and making pages were 37% of that. Each stored byte cost
40 ns more, for its two further copies. Level tables of up to 36 MiB were not counted in a task's 20 MiB. And a dozen fields of four values were slower than in release 0.3.0.

## Design

- A level table has a bit for each level, so a kernel's 64 hits are one `or`. Strips shrink until their tables fit half of the task's memory.
- Each comparison's exceptions are a *layer* of the page. A row whose value came earlier in the page names that row's list, and a page is a whole tile where memory allows.
- Every exception of every row is still counted, into the page's count of each outcome. That takes about 10 instructions, where listing and coding took over 100.
- Bands of other fields are now cheap to lose. So a distinct block is cut by title length alone, and the kernel pads less.
- Sub-blocks of like lengths cost alike, from 1 to 9 ns a pair. So the planner mixes both ends of a block in each patch.

[An earlier entry](result-encoding.md#not-done) refused tables of values against values, since a result must hold every pair at the commit. A page of layers does:
it has each place's level for each comparison, needs no field to be read, and counts every outcome. Only repeats within the page are left out. But a reader now adds the layers up.

## Each change by itself

| change | commit | repetitive giant | mixed tiles of the night | twelve fields of four values |
| --- | --- | --- | --- | --- |
| Before | 4803076 | 0.69; 0.0160 bytes | 3.24; 0.0268 | 47; 1.34 |
| A bit for each level; exceptions as Huffman-coded changes; whole rows for few values | 25fe2a5 | 0.68; 0.0161 | 3.01; 0.0243 | 33; 1.34 |
| Layers | 48b304f | 0.31; 0.0026 | 2.77; 0.0105 | 5.9; 0.007 |

Cutting by length (4b27bbc) took a distinct block of 28,000 from 6.0 to 5.3 ns, and one of 24,000 in sub-blocks of 2,048 from 9.1 to 7.1. Both got 6 to 9% smaller.
The second block takes 13.1, 10.2, 10.8, 9.8 and 9.1 ns in sub-blocks of 1,024, 2,048, 2,235, 3,072 and 4,096. So the planner now makes them larger, and multiples of 512.

## Roofline

All tiles of six blocks of the night at scale 0.005, of which half the pairs are distinct. Release 0.3.0 takes twice the "before".

| stage | before | after | limit | what sets it |
| --- | --- | --- | --- | --- |
| Matching | 1.31 | 1.16 | 0.5 | 113 rows of a strip and 55 loads of one for each 512 pairs, at the best times below |
| Transpositions | 0.90 | 0.70 | 0.3 | 77 rows of a strip |
| Bounds, limits and the groups' tables | 0.67 | 0.48 | 0.2 | An estimate: about 600 loads for 512 pairs |
| Storing hits | 0.38 | 0.19 | 0.05 | An estimate: one cache line for each text and group |
| Other joins | 0.11 | 0.09 | | |
| Pages | 1.72 | 0.93 | 0.25 | An estimate: 50 instructions for a listed exception and 10 for a repeated one |
| All | 5.08 | 3.54 | 1.4 | |

Preparing the sides adds 0.15, before and after. With AVX2 the whole went from 7.0 to 5.5. The aim was half, and we reached 0.70.

We met the core's rate of 512-bit loads and operations. The matching loop, written in C with intrinsics as a check, took 3.2 ns a row at best and 4.6 to 5.8 on average, with its tables
in the first-level cache. Its eight loads alone took 2.2 ns, and its 16 operations 1.4. By its share of the profile, Java's loop takes about 3.7. The limits above are for an idle core,
and its sibling thread was probably always busy. So only fewer cells would help, and we found no exact way to skip any.

## Tried and dropped

| idea | result |
| --- | --- |
| Two rows a turn in the matching and pairing loops | The JIT fuses logic into three-input operations that overwrite an input, and copies registers for them. No gain. |
| Alternating int and long vectors to stop that fusing, and negations that steer which input is overwritten | Pairing fell from 76 to 61 instructions a row, and a tile by 1 to 2%. Too obscure for that. |
| Additions in place of logic, which need no copies | 5% slower |
| Ordering or cutting a repetitive block by year before title, before layers | 1.4 to 1.8 times the time, and more bytes |
| Ordering a sub-block by title alone, without its authors | 1.2 to 2.2 times the time |
| Making reference rows look two or four times as cheap | 3 to 20% slower, and no smaller |
| Huffman codes without Zstandard | A code takes a bit, so a long run of exceptions grew sevenfold. Dense layers are compressed again. |
| Leaving a row's hit with itself out of a small block's tables | Nothing |

## What got slower

| what | before | after |
| --- | --- | --- |
| Reading a page for matches: repetitive; distinct | 0.28; 0.31 ns a place | 0.52; 0.73 |
| The same into bitmaps, for entities | 0.42; 0.36 | 0.51; 0.73 |
| The same for one record | 0.39; 0.30 | 0.93; 1.13 |
| Tiles of 15 to 100 rows, against release 0.3.0 | 83 ns a pair | 105 |
| Twelve fields of 1,000 values in tiles of 1,024 rows, against that release | 2.4 | 2.8 |

A reader applies each layer and then undoes it, where it once read one stream. It fetches 60% fewer bytes. Small tiles visit each deviation alone, and mispredict.

## The JIT

Of 24 JVMs whose tiles began at different moments of the warm-up, all allocated the same 1.4 bytes a pair afterwards, so none kept vectors on the heap.

## Wrong guesses

- I expected tighter loops over the old format to halve the pages' time. They gained a tenth, and nothing on repetitive tiles.
- I took the kernel to be limited by the second-level cache, and then by register copies. The loop in C would have shown in a minute that neither was so.
