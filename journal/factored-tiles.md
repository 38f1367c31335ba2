# Tiles of wide models: lines, and pages that count by score

## The problem

Tiles were tuned on five generated fields, where a page has a few hundred outcomes and most pairs share a reference row. The MARC preset has 27 comparisons with 86 levels.
There most pairs have an outcome of their own, so reference rows and exceptions save nothing. Release 0.5.0 took 80 processor seconds and 0.73 bytes a pair
for 40,000 varied titles under one key, and 171 seconds for 120,000 records of one title and author. Three comparisons joined the same titles, and each of a map sheet's 55 readings of its part was a value of its own.

## The limit

These are estimates for one Zen 5 core with 512-bit vectors, and strips of 4,096 rows.

| work | basis | ns a pair |
| --- | --- | --- |
| Take each level's pairs from the open ones | 70 lines of 8 vectors a row | 0.1 |
| Add the weights | 30 lines, a cycle for 32 pairs | 0.25 |
| Count the score | one increment in memory | 0.3 |
| Edit distance up to 12, varied titles | 30 letters of 25 cells, 2 cycles a cell, 512 pairs | 0.8 |
| The same for map sheets, two titles a row that differ late | 45 letters, two layers | 2.5 |
| Words, look-ups, packing | about 2 µs a row | 0.5 |

So the limit is about 1.2 ns for one title, 2 for varied titles and 4 for maps.

## Results

One thread, indexed strips, the preset of 0.5.0. The machine was busy, and repeats differ by up to a third, so each cell is the range of the runs.

| tiles | 0.5.0, from earlier measurements | now | with AVX2 | bytes a pair, before and now | distance from the limit, before and now |
| --- | --- | --- | --- | --- | --- |
| One title and author | 13.6 | 1.5 to 2.1 | 2.2 | 0.045; 0.008 | 11; 1.3 |
| Varied titles | 39 | 6.2 to 7.3 | 7.6 | 0.56; 0.024 | 20; 3 |
| Map sheets, strips of 3,000 | 9,870 | 16 | 21 | 0.028; 0.016 | 2,500; 4 |
| Map sheets, strips of 1,024 | | 22 to 24 | | 0.016 | |

Indexing takes 2 µs a row for one title, 5 to 6 for varied titles and 30 for maps. Whole real blocks of 256 records or more take 36 ns a pair with it, and those of 24 to 255 take 410.

Whole jobs, from `benchmarks/cost.py` on five nodes of one thread that had run the real records before. Figures are processor seconds of single runs, and include the release's other changes up to then.

| input | 0.5.0, from earlier measurements | first version | final | target | bytes a pair | balance |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 varied titles | 80 | 22.9 to 24.9 in three runs | 22.0 | 13 | 0.028 | 1.08 |
| 120,000 of one title | 171 | 33.6 | 35.5 | 34 | 0.009 | 1.06 |

The varied titles miss their target. In a profile of the first version, tasks took 14 of 23 seconds, and tiles seven tenths of the samples. The JIT compiler took 2.6 seconds, and threads outside the tasks most of the rest.

## What each change gains

| change | gain by itself |
| --- | --- |
| Lines, shared tests, factored pages, as first written | 10.5 ns for varied titles, 3.6 for one title; 63 for real blocks from 256 |
| `both.lanewise(BIT_COUNT).add(count)` instead of `count.add(...)` | 10.5 to 7.4, and 3.6 to 2.3. The JIT had put the loop's sum on the heap, at 3 GB a second. |
| The values that only one list has share a line | Real blocks 54 to 44, since strips of maps no longer shrink to fit lines that no join makes |
| Two letters in one pass of the band | Maps 22 to 18. Nothing measurable for varied titles, where I had expected 1.7 times. |
| Words split eight bytes at a time, short ones cached; hash bits in the dictionary's slots | Indexing real blocks 18 to 12–15 µs a row |
| One edit pass for a field and its filtered copy | Maps 18 to 16. Nothing for varied titles, of which few are in the copy. |

## Choices

**Count by score, not by outcome.** An earlier prototype had lines and counted outcomes in a hash table. Its job on varied titles took 49 seconds and 0.09 bytes a pair, and I put most of both down to
the table of outcomes, which every page must store and every histogram must score. Scores of the preset fit 16 bits, so counting is one increment. This reverses part of
[result encoding](result-encoding.md) and of [outcomes apart from weights](outcomes-apart-from-weights.md): a factored page's header holds only for its job's weights. Its lines still hold for any.
`OtherWeightsTest` adds them up under other weights without a record, and gets the other job's histogram. That now means decoding the pages, not only reading their headers.

Readers did not have to change. A factored page lists a *score code* where other pages list an outcome, and only `verify` and `explain` ask for a place's levels.

**Only weights that add up exactly.** The reference adds doubles in the order of the comparisons, and sums such as 0.1 + 0.2 depend on that order. A wide model with such weights keeps layered pages.
Factored pages that count by outcome would serve it, and are not built.

**Two kinds of page remain.** I wanted one, and forced the five-field night's giants through factored pages, with their weights cut to whole numbers:

| giant | layered | factored |
| --- | --- | --- |
| Repetitive | 0.36 to 0.56 ns, 0.0049 bytes | 1.40 ns, 0.0058 bytes |
| Distinct | 4.4 to 4.9 ns, 0.0144 bytes | 6.05 ns, 0.0245 bytes |

A layered page touches only the pairs that depart from their reference, and a factored page touches all. So the model chooses. Both share the strips, the measures and the readers' interface.
Before this work, the same layered tiles took 0.36 and 4.5 to 5.5 ns.

**No vector masks.** A masked addition would halve the instructions of the sum, but AVX2 has no masks, and the prototype's masked additions ran boxed in whole jobs. The sum shifts each bit into a sign instead.

**Cut blocks alphabetically.** Cutting by the first field's length lets far tiles skip the edit kernel (9892c798, reverted in 380faf4b). Varied titles took 5.5 ns instead of 6.2, but maps 25.6 instead of 22.2, and half as many bytes again.

**Sub-blocks of up to 32 MiB,** within a sixteenth of a task's memory. At 4 MiB, those of maps had about 550 rows. I did not measure this change by itself.

**A fresh page remembers its matches.** Finding them again costs 0.7 ns a pair in the giant, half of what scoring it costs.

## What is left

- Maps miss 8 ns. The largest part is no kernel: each pair of strips looks up every sheet's 55 readings in the other strip's words, and each look-up misses the cache. Numbering a block's words once would end that.
- Every worker indexes the sub-blocks that its tiles need, so five workers index a block up to five times. On the real set, indexing costs as much as the tiles.
- The cost estimate is within a factor of two for large tiles. It ignores the set-up of small ones.

## In detail, as of release 0.6.0

### Factored pages

A *test* is a field with a condition, such as `title_words` with `levenshtein: 12`. Levels that ask for the same test share it.

1. **Order.** Rows are sorted alphabetically by the first compared field, so that neighbours share prefixes.
2. **Strips.** Rows are cut into strips of 4,096, or fewer where memory is short. Each field of a strip becomes its distinct lists of distinct values.
3. **Join.** For two strips, a test gives each left list a *line*, with a bit for each right row with which the test holds.
4. **Add up.** For each left row, a comparison's levels take their pairs from those that are still open. A test that no open pair reaches is not joined.
   The weights are added in 16 bits, 32 pairs at a time with AVX-512, and every pair is counted under its score. Outcomes are added up in the same way, 15 bits at a time.
5. **Pack.** The page stores the lines that were needed, each row's line in each test, the weights, and the count of each score or outcome.

A reader repeats step 4 on the stored lines. It gets each pair's levels and score without a record's text and without comparing anything.

| level | join |
| --- | --- |
| `exact` | A hash lookup gives the line of the equal value. |
| `token_overlap` of 1 | Only the values with a value's rarest word are looked at, and a signature of their words rules out most of those. |
| Any lower `token_overlap` | Each word has a line, and the shared words are counted for 512 rows at a time. |
| `levenshtein` and `damerau_levenshtein` up to 31 | Values lie in groups of 512 by length. A text is read against each group within reach, from the prefix that it shares with the text before. One pass serves all limits of a field, a second field that is a filtered copy of the first, and a value that the next value continues by a few letters. |
| Other levels, long lists, and strips with many very long texts or very many letters | The joins of layered pages |

A long list of like values is *packed* if its field's only condition is a `token_overlap` of 1. Each value then keeps only what differs from an earlier value, both in stored sub-blocks and in strips.
A join compares hashes of the lists' words, and unpacks only the lists that the hashes leave. A map sheet with 54 readings of its part takes 5 KB in a strip, and a record with a varied title 2.5 KB.
