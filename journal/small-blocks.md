# Small blocks are scored 64 pairs at a time

## Problem

Under `marc21`, a pair in a block of 2 to 23 real records took 7,100 ns, which is 16 µs for each member. Blocks of 24 to 255 were tiles,
at 960 to 1,500 ns a pair. Most records of a night are in such blocks. The old code took one level of one pair at a time: it split both
titles into words and hashed them for each pair, and did so again for each of the three levels that name the same condition.

## Method

129,339 real records (US Government Publishing Office, public domain) were blocked under the preset of 0.5.0, which compares 58 fields.
Their blocks went through the scorer in batches of 232 members, as in a job. The generated night at scale 0.0005 gave the same for five
fields. Each figure is the sum of each batch's best time in 8 to 25 rounds, on one thread of a busy Zen 5 VM. It leaves out decoding.
Two runs at once could differ by a third, so later comparisons ran both versions on one core at the same time. Every run had the
same checksum of outcomes as the old code.

## The limit

This is an estimate. A member has 1,335 bytes in about 45 fields, and 2.2 owned pairs. A loop over pairs took about 2 ns a step here.

| work for a member | ns |
| --- | --- |
| Look at 45 fields once | 100 |
| Split and number about 40 words, at 8 ns | 320 |
| 2.2 pairs, with about 45 conditions each | 200 |
| Edit distances and shared words that no bound settles: one, at 150 ns | 150 |
| **All** | **770** |

The old code was 20 times above that, and the new is 3 times above it, at 2.3 to 2.7 µs. The rest is mispredicted branches and checks of
array bounds; no method has more than a tenth of the profile.

## What each step gained

Nanoseconds a pair. Each row has the ones before it.

| step | commit | real, 2 to 23 | real, 24 to 255 | night, 2 to 23 |
| --- | --- | --- | --- | --- |
| Before; the middle blocks as tiles | | 7,100 | 1,150 | 150 |
| Sets of 64 pairs as bits. Each distinct condition once. Lists numbered by hashing, with word signatures, letter counts and a memo | 9ae89fe1 | 1,260 | 810 | 219 |
| Tags and twins settle equal lists; only unequal ones get numbers | cd4d1c0e | 1,180 | 740 | 225 |
| One result for all of a field's thresholds, words as two longs, edit distance on bytes | 69acf4c8 | 1,140 | 714 | 204 |
| Wide filters for long lists of words, one edit without a memo, a letter bound for Jaro-Winkler | 22e102be | 1,090 | 432 | 186 |
| Narrow transpositions, a memo whose slots lie together | f5659ef9 | 1,060 | no change | 181 |
| No search for equal lists where a measure is cheap | 8be531da | 975 to 1,140 | not run | 170 |
| Rows as their own places, numbers parsed without a loop | fb426d5f | no change | not run | 162 |

Nearly all of the gain is the first step. The filters matter for map sheets, whose 55 readings fill a signature of 64 bits: one level had
taken 176 of the middle blocks' 590 ms.

## What it costs

**The generated night's small pairs are 7% slower**, 162 ns against 151, or 0.03 µs a member. With five single-valued fields there is
little to share, and the old code made one pass over the pairs for each field, where this makes three or four. Keeping the old code for
narrow jobs would have meant two scorers for less than 1% of that job.

## Wrong guesses and losing designs

- **Hashing looked like the cost.** It had a third of the first version's profile. Tags took it away and gained 6%, because tagging
  each field of each row costs nearly as much. Counting each measure's candidates and time found the real costs sooner than the profile.
- **Jaro-Winkler by the letters that differ** (3a290201, reverted). Letters are matched independently, so only those in a typo need a
  search. It runs far fewer instructions, but in short loops of unpredictable length: 183 ns a pair before and after.
- **Masking indexes in the Jaro kernel**, to drop checks of bounds, and skipping its divisions: 172 ns before and 173 after. Not committed.
- **A whole block as rows against bit masks** was not built. It pays for each row where this pays for each pair, and small blocks have
  two or three pairs a row. Larger blocks have the tiles for that.

## The border to tiles

Nanoseconds a pair, with pages. The real tiles are factored ones, as they were first built.

| records | real: listed | real: tile | night: listed | night: tile |
| --- | --- | --- | --- | --- |
| 16 to 23 | | | 332 | 369 |
| 24 to 31 | | | 285 | 483 |
| 24 to 39 | 663 | 1,700 | | |
| 32 to 63 | | | 338 | 145 |
| 40 to 63 | 472 | 993 | | |
| 64 to 90 | 642 | 591 | | |
| 91 to 127 | 553 | 434 | | |
| 128 to 255 | 418 | 280 | | |
| 256 to 1,000 | 375 | 152 | | |

So a block is a tile from 24 records plus one for each compared field, and from 65 at the latest. The planner's costs in `LightCosts` are
lines through the same two jobs. Jobs between them were not measured. Writing and counting the pages takes 85 ns of a real small pair,
and was left as it was.

## In detail, as of release 0.6.0

### Small blocks

A block is small if it has fewer records than 24 plus the number of compared fields, and at most 64. The pairs of many small blocks are listed, and scored 64 at a time (`score.listed`).
Each distinct condition on a field is decided once for a pair, and only if a comparison gets that far. Equal and missing values are settled first. A value is split into words once for all its pairs.
Lengths, letter counts and signatures of words then rule out most unlike values, and the rest go through bit-parallel kernels. A signature or hash only rules pairs out: equality is always checked on the bytes.
