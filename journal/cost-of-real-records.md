# The cost of real records, stage by stage

## The problem

All earlier tuning was on five generated fields. Under the preset, 129,339 real records took 239 processor seconds, or 10,000 ns a pair.
A profile gave two thirds of that to one level: a map sheet's part has 55 readings, and the join of word sets counted shared words for every pair of readings.

## The join by the rarest word

At a threshold of 1, one value must have all words of the other, and so also its rarest. The join now looks only at the values that have that word (3b2c6efd).
It takes the word that is rarest on the other side, and the second direction wants a strictly larger set, so equal sets are reported once.
A prototype of this join, with two smaller changes, took a catalogue of 851,900 records from 587 processor seconds to 164.
The commit was not timed by itself. Factored tiles followed within the hour, and have their own join of word sets for wide models.

## Where each stage stands

Each stage's entry has its limit, its method and what each change gains by itself. Those figures come from a busy machine, and the limits are estimates.

| stage | before | after | limit | entry |
| --- | --- | --- | --- | --- |
| Normalizing and keys, µs a record | 31 | 7.5 to 10.8 | 3.6 | [normalizing-marc](normalizing-marc.md) |
| Entries, µs a record | 20 | 17; 11 on five nodes | 2 | [large-records](large-records.md) |
| Blocks of 2 to 23 records, µs a member | about 17 | 2.3 to 2.7 | 3 with the middle blocks, which take 10 | [small-blocks](small-blocks.md) |
| Tiles of one title, ns a pair | 13.6 | 1.5 to 2.1 | 1.2 | [factored-tiles](factored-tiles.md) |
| Tiles of varied titles | 39 | 6.2 to 7.3 | 2 | the same |
| Tiles of map sheets | 9,870 | 16 to 24 | 4 | the same |
| Entities' tasks on a giant, seconds | 148 | 5.9 | 1.3 | [jobs-keep-their-matches](jobs-keep-their-matches.md) |

Together, cce08a77 against 81c71ffe on a quiet machine, the job fell from 239 seconds to 24.5. [Benchmarks](../docs/benchmarks.md#real-records) has the runs.
The aim was a twentieth, and this is a tenth.

## What is left

The stages above add up to well under half of those 24.5 seconds. In one profile of a 27 s job, the compiler took 7.8 s and the collector 2.8 s:
a warm-up on generated records leaves branches that real ones take for the first time. So the next gains lie outside the tasks, or at a larger scale.
The reader and the load have not been changed.

## What went wrong

- The giant of one title took 34 to 36 seconds on nodes of one thread, and takes 43 in the benchmark's nodes of two. The cause is not known.
- The balance on real records went from 1.08 to 1.15. The cause was not looked for.
- A benchmark of the five-field night gave nothing: all six runs passed their limit of 170 s, and a pipe hid their output. That night's job has not been compared with 0.5.0's.
