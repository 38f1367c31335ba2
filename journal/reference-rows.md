# Tiles are stored as reference rows and exceptions

Exceptions have since moved into [layers](layers.md).

## Problem

Everything in a tile but the comparing of texts took about 2.3 of a node's 15 core-seconds, and it was nearly all of a repetitive
block's cost. The [pages of runs](result-encoding.md) visited every place for every comparison, and made two runs of each isolated hit.
They also joined values again for every 1,024 rows, which is too few for the sliced kernel. A stored byte costs about 30 ns more for
its two further copies, so each option was judged by its time plus 30 ns a byte.

## Roofline

In an ordered repetitive giant, 2.3% of the pairs differ from what their neighbours have: 1.7% by year, 0.6% by pages, 0.3% by publisher,
less those that a sort gathers. A distinct giant adds about 2.3% by title. Each such pair must be found, put in order, counted and
coded, in about 70 instructions, and carries 6.2 to 6.5 bits. That is about 8 ns at three instructions a cycle: 0.2 ns and 0.018 bytes a pair.
We reach 0.6 ns and 0.022 bytes, with ids and joins. The test machine ran a plain loop at about two instructions a cycle.

## Design

- Values are joined once for two strips of 4,096 rows, into a table of 1 to 8 bits a cell. It is bounded even if every pair has a level.
- The usual level is the commonest in a sample, and not always `else`. So a block whose authors all agree has no exceptions for them.
- A cost model puts each comparison into the reference rows or into the exceptions, for each tile.
- The diagonal and ceded pairs are part of the reference rows: a row that skips other places gets a new one. They needed no format of their own.
- Rows are grouped by all fields that a comparison tests. That covers lists and levels on other fields.
- A page without exceptions is a page of the old format, so one reader serves both.
- An exception names its whole outcome, so each pair's outcome is on the disk at the commit.

## What each change gained

`benchmarks/scoring.sh giants`, random tiles of the full night's giants. Times are CPU nanoseconds a pair on a very busy machine,
where the same code varied by half from one minute to the next. Each pair of times was taken side by side. Bytes are exact, and include ids.

| change | commit | repetitive | distinct |
| --- | --- | --- | --- |
| Runs, before | | 0.0278 bytes | 0.0454 bytes |
| References, with a gap and an outcome for each exception through Zstandard | 58b6bd2 | 2.13 to 0.90 ns; 0.0234 | 0.0378 |
| Titles sort last within a sub-block, so years form bands | 499a74f | | 0.0275 |
| One compressed byte and raw bits for each exception; references from changed bands only | 99d54c5 | 0.84 to 0.76 ns; 0.0223 | 0.0280 |
| Counting in a loop of its own | 99d54c5 | the two together: 0.81 to 0.62 ns | |
| Table columns in the kernels' order | eb3c291 | | storing hits: 7.2 to 5.9% of a tile |
| Neighbouring tiles share ids | 574bd9f | not measured alone; ids were 0.003 bytes | |
| All, on an untuned seed | | 2.18 to 1.01 ns; 0.0285 to 0.0226 | all but the kernels: 3.7 to 2.3 ns; 0.0440 to 0.0285 |

The peers' `repetitive` input on one node of four threads went from 6.7 to 3.3 s, and from 0.032 to 0.025 bytes. A later run
on two threads, with both releases at once and the new one still warming up, gave 13.0 and 8.4 s, and 0.024 bytes.

Small giants gain little, as a sub-block then holds every kind of row and many tiles are diagonal. The night at scale 0.001 went from
0.064 to 0.055 bytes, and this part took about 2 core-seconds before and after. At scale 0.005 a distinct giant takes 0.037 bytes, against 0.038.

Readers, on twelve tiles of each giant at scale 0.005, in milliseconds before and after:

| reader | repetitive | distinct | what it needed |
| --- | --- | --- | --- |
| `--min-score` | 66, 18 | 58, 46 | |
| `--record` | 44, 36 | 67, 51 | Skipping exceptions. Without, it was 15 to 35% slower than before |
| `verify`, pages without a sample | 99, 51 | 110, 80 | A count that visits no run. Without, it was up to 25% slower |

## Runs of a big block

We feared that runs which choose their sort fields alone would disagree. In five repetitive giants, all 35 runs agreed on the first three
fields, and differed only in the fourth, at no cost. Forcing every other run to swap the second and third cost 8% in bytes. It is that
cheap because a reader sorts its sub-block again. But ties will occur in other data, and a distinct giant cut by title before author takes
0.042 bytes, against 0.027. So all gather tasks of a block now read the same part's members, and choose from those.

## What lost

Many fields that vary independently leave neither wide bands nor few exceptions. With exceptions, such pages were up to 40% larger than runs,
as their kinds multiply. Tiles of over five bits of entropy a pair, and tiles of under 16,384 places, therefore have only references (e06cd15).
A dozen random fields of four values each still take two to three times as long as before, since each hit is scattered alone, where vectors
summed whole rows. With 30 or 1,000 values it is about even in large tiles. Tiles of 30 rows pay up to 4 µs more set-up for each comparison.

## Tried and dropped

| idea | result |
| --- | --- |
| Tuning Zstandard for two streams | Its matches gain almost nothing over Huffman codes here, cost 3 to 6 ns a byte, and cannot be switched off from Java. A small hash table saved up to 1.6 ns of 7.8. The single byte saved 4.8. |
| Fusing the writer's loop, and long gaps without branches | Nothing that could be measured |
| Cutting a repetitive block by year before title | 14% fewer bytes, but 300 titles a side to join in place of 12. It needs a rule of its own. |
| Cutting a distinct block by year, not by title length | 0.033 bytes against 0.027, as short titles' hits spread over all tiles |
| Coarse classes of title length before the year | 3 to 5% fewer bytes |

## Not built

- An order for each tile. A sort has 17 bits to spend on 200,000 rows, and missing fields, author and title take 12. We estimated a quarter fewer exceptions.
- Rows by title and columns by year, with runs of exceptions. That would more than halve a repetitive block's exceptions, but slow the single ones of distinct blocks.
- Half of a diagonal tile's hits are stored, scattered and then dropped. In the full night few tiles are diagonal.

## Wrong guesses

- I expected 8 ns an exception, and the first version took about 25. Zstandard was a third of that.
- Adding to a count in the loop that looks up its index was slow. Moving that one line to a loop of its own gained more than the new encoding.

## In detail, as of release 0.6.0

### Layered pages

1. **Order.** Rows are sorted by the fields that they lack, and then by the fields whose levels vary most in a
   sample of pairs. Texts sort by length, numbers by size, and texts that mostly differ come last. A big block is cut in that order, or by the length of
   its costliest text if a kernel will take most of its time. All its runs go by one sample.
2. **Strips.** Rows are cut into strips of 4,096, or fewer where memory is short. Each field of a strip becomes a dictionary of distinct values.
3. **Join.** For two strips, each comparison finds the pairs of distinct values for which a level holds. All
   other pairs have `else` or missing. With lists or several kinds of level, the lowest level wins.
4. **Pack.** Neighbouring rows that agree in the leading fields share a *reference row* of outcomes. A pair for which another
   comparison departs from its usual level is an *exception*. Each such comparison has a *layer* of the page, in which rows with the same value
   share one list of exceptions. Every exception is counted, but the bytes grow only with the reference rows and the lists.
   Small tiles, and those with very many outcomes, have only reference rows.

| level | join |
| --- | --- |
| `exact` | hash lookup |
| `within` | sweep over the sorted numbers, in exact arithmetic |
| `first_words` | hash lookup of each beginning that ends with a word |
| `token_jaccard`, `token_overlap` | inverted index of words; at a threshold of 1, only each value's rarest word is looked up |
| `jaro_winkler` | length bound, letter-count bound, then a vector kernel |
| `levenshtein` | the same bounds, then Myers' algorithm on the band that the limit allows |
| `damerau_levenshtein` | the same, with Hyyrö's extension for swaps |

The vector kernels compare one text with many that are no longer, after the prefix that both strips share.

| kernel | texts at once with AVX-512 | used for |
| --- | --- | --- |
| `score.sliced`, a bit for each text | 512 | Jaro-Winkler between strips of 1,536 values or more, or of 384 if they have few lengths |
| `score.lanes`, 32 bits for each text | 64 | Edit distance, and all other Jaro-Winkler |
| `score.kernel`, no vectors | 1 | The few pairs that the sliced bounds leave, texts of over 8,192 code points, and those with too many different ones for 4 MiB of masks |

AVX2 takes half as many texts at once, and 128-bit vectors a quarter.

The sliced kernel counts each pair's matches and transpositions exactly, and compares them with limits that the
reference's arithmetic gives. It takes pairs whose shorter text has up to 248 code points after the prefix, and whose
longer has up to 1,024. With thousands of different letters, only its letter-count bound fits in memory. The lanes
kernel estimates Jaro-Winkler in floats, and settles a pair within 0.00001 of a threshold in the reference's arithmetic.
