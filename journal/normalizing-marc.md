# Normalizing MARC: scans on bytes, and each distinct list once

## Problem

Under the preset, deriving a real record's fields and keys took 30 to 40 µs, where the whole job may take 15 to 25.
The preset of 0.5.0 is a graph of 264 steps, which turns 650 bytes into 63 fields.

All figures are for 129,339 real records of the U.S. Government Publishing Office under that preset, unless they say otherwise. They are from
one thread, with a new `Preparer` for every 33,000 records. The machine had two or three runnable threads for each core, and repeats differ by up to half.
So each figure takes the least time of five to eight rounds, for each run of rows or for each step. No quiet machine was measured.

## The limit

| work for a record | operations, estimated |
| --- | --- |
| The title, 116 bytes and 17 words, in about 25 passes of 250 | 6,000 |
| The main title, names and publishers, 200 distinct bytes, in six passes | 2,500 |
| A tenth of a part's statement, and half an extent read three times | 2,000 |
| 63 fields and their 1,057 bytes, written once | 1,500 |
| Five keys, each a block of SHA-256 | 2,500 |
| **All** | **14,500** |

`fold` has no branch to mislead, takes about 35 operations for eight bytes, and ran at four operations a nanosecond on that machine.
At that rate the limit is 3.6 µs. The stage was 8.5 times its limit, and is now two to three times.

## Results

| µs a record | before | after |
| --- | --- | --- |
| The real records | 30.5 to 32.2 | 7.5 to 10.8 |
| Only their keys | 7.5 | 3.5 |
| The real records under today's preset | 34.7 | 8.2 to 11.2 |
| The MARC night | 31.6 | 7.9 |
| The night of five fields | 0.37 to 0.38 | 0.36 to 0.37 |

A real record allocates 11 KB, where it took 21. Every derived field and every key is as before. We compared them for both presets, and for a job
with every normalizer before and after `fold`, on the real records, 34,514 other real ones and 60,000 random ones. No revision rose.

## What each change gains

Timers around each step give these nanoseconds for a record. The first column already has the graph of 17c6c55d.

| steps | before | after | change |
| --- | --- | --- | --- |
| `pages`, `pagination`, `span`, `volumes` | 9,555 | 520 | One scan of ASCII bytes. The patterns stay the definition, and read the unusual extents. |
| `part_kinds` | 8,872 | 560 | A table of three-character cues says where each of nine patterns may match. Words are folded by table, and readings are put together as bytes. |
| `letters`, `signs`, `umlauts` | 1,500 | 430 | A whole column is searched eight bytes at a time, and unchanged rows are copied in bulk. |
| `numbers`, `thousands` | 1,461 | 510 | Only the words around a digit or a single letter are split. |
| `cardinals`, `numerals`, `keywords`, `publisher`, `articles` | 2,651 | 1,450 | One filter of bits turns most words away from all of a normalizer's lists. Kept words are copied in runs. |
| Joins and pools | 1,619 | 730 | One list's values stay distinct, and `present` of a join needs only its inputs' presence. |
| `squeeze`, `outline`, `clauses`, `proper_names`, `surname` | 2,631 | 1,160 | Fewer branches and no strings. |
| `oclc`, `isbn`, `lccn` | 382 | 80 | Plainly written numbers skip the patterns. |

## Dictionary columns gain less than we thought

A field is a list of distinct lists and a code for each row. A normalizer runs on the lists and keeps the codes, so a chain of steps on a flag costs almost nothing.
Each step finds out from the first run of rows whether a search for equal lists pays, and tries again after 31 runs if it does not.

We expected this to be the main gain. **Alone it gained nothing** (17c6c55d: 30.1 against 30.5), because the time lay in values that do not repeat.
With the scans in place, turning it off costs 5% under the old preset (7.9 against 7.5), and about 12% under today's, which has more flags (9.3 against 8.2).
Searching for equal lists and copying them back to their rows takes 0.9 µs, most of what they spare. We kept them for the second figure, as presets grow by flags.

Dictionaries last for one run of rows. Keeping them for a task would cut the new extents from 0.50 to 0.24 a record, and the new names from 0.70 to 0.39.
That is an estimated 0.5 µs, for state that needs a limit on its memory, so it was not built. Slow normalizers with few inputs, such as `scale`, keep a small cache.

The length of a run matters too. Runs were sized as if all 264 columns were held at once, which made them about 70 rows long.
A column is now dropped after its last use, and runs of 430 rows take 7.7 µs against 8.4.

## The compiler

The optimizing compiler costs a node as much as 170,000 records do. After 90,000 generated records, the real ones made it work 1.1 to 1.3 s more,
as real data takes branches that were compiled as traps. Before, the two sets cost it 2.3 and 1.5 s; now they cost 1.3 to 1.8, and 1.1 to 1.3.

| tried, one run each | compiler's seconds for the real records |
| --- | --- |
| Nothing | 1.07 |
| No inlining of builders and writers | 1.18 |
| No unrolling, unswitching or predicates in loops | 1.13 |
| No traps (`PerMethodTrapLimit=0`) | 0.62 |

The last applies to the whole node, whose vector scorer raises that same limit, so it was not taken.

## Not done

- **One split for all of a title's normalizers.** A title is still split five times. Carrying words from step to step would spare an estimated 0.4 µs, and would tie the normalizers to each other.
- **The compared fields of only some rows** (17c6c55d) were built, and taken out for want of a caller. 88% of the real records have a partner, and the keys need nearly half of the work.
- **`Long.compress` in `fold`** (b8ca7d93, taken out in 82dc4318) gained about 0.1 µs, but processors without that instruction would lose on every folded field.

## A cheaper preset was tried, and not kept

A series of maps has the open date 1900 to 9999, so its 6,223 sheets share the key of title and year. Commit 4a788121 adds to that key
the first five digits of a part's number, if it has so many. The pairs in all blocks fall from 25.9 to 6.6 million, and the largest block to 1,326.
No match is lost among the real records or the HathiTrust pairs, whose blocks do not change at all.

It is not free of loss, though. One library may give the sheet's code as a part and another within the title, and then only an identifier or equal pages bring
the two together. A further rule on the whole title would close that gap, but gives about half of all records one more key. The change also
takes the series' giant out of the MARC night, whose count falls from 65 to 47 million pairs at scale 0.0001.
The sound remedy is a field of the reader that tells an open date from a year. The [later remedy](refitting-the-marc-preset.md#the-open-date) needed no new field.

The 55 readings of such a sheet come from three numbers without captions, each of which may count three kinds of part. One reading without kinds would do
only if the uncaptioned statement never had the longer name, so the readings stay.
