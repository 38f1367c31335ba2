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

Together, cce08a77 against 81c71ffe on a quiet machine, the job fell from 239 seconds to 24.5. The aim was a twentieth, and this is a tenth.
These are the medians and ranges of three runs in turn, with one cluster on 32 cores.

| input | step | cce08a77 | 81c71ffe |
| --- | --- | --- | --- |
| 129,339 real records | load | 11.6 (9.9 to 12.2) | 10.9 (10.9 to 12.1) |
| | job | 239 (204 to 280) | 24.5 (23.5 to 25.7) |
| | entities | 4.2 (4.1 to 5.4) | 3.9 (3.9 to 3.9) |
| 40,000 varied titles | job | 92 (88 to 99) | 23.1 (22.3 to 25.3) |
| | entities | 2.5 (2.3 to 3.0) | 1.7 (1.4 to 2.0) |
| 120,000 of one title | job | 169 (168 to 191) | 43.0 (42.2 to 44.1) |
| | entities | 170 (162 to 189) | 10.5 (10.0 to 10.9) |
| A new cluster's first job | job | 246 (201 to 266) | 41.0 (39.7 to 42.1) |

The three results took 0.149, 0.034 and 0.009 bytes a pair. The balance on the real records was 1.14 to 1.19.

## The second measurement

[Benchmarks](../docs/benchmarks.md#real-records) has the same comparison for ba78d487. Three clusters shared the machine that time, and 0.5.0's own jobs moved by -6% to +15%.
Within that noise, the jobs cost what they did at 81c71ffe. The balance is mended. The giant's entities rose from 10.5 to 16.5 seconds, which is beyond the noise; the cause was not looked for.

`cost.py` now samples the nodes' processor time, and gives each sample to the stages that are running. Stages that overlap share equally, so `tiles` and `light` are rough.

| job | its dearest stages, in processor seconds |
| --- | --- |
| Real records, cce08a77 | tiles 182, keys 21, light 14, light-early 7.4 |
| Real records, ba78d487 | keys 8.2, tiles 6.6, light-early 4.1, late-entries 1.5, sample 1.3 |
| The MARC night at 0.003, 8540296a | keys 68, tiles 58, light 25, light-early 23, gather 14, late-count 12 |
| The same with 0.1% changed | change-keys 7.9, change-tiles 6.0, change-late-entries 3.9, change-late-count 3.6 |
| The same with 1% changed | change-keys 16, change-tiles 8.2, change-late-count 4.7, change-late-entries 4.4 |
| Five fields at 0.02, 8540296a | tiles 124, keys 49, light-early 22, light 16 |
| The MARC night at 0.0005 on nodes of 512 MiB and one thread, 8540296a | tiles 50, light 37, light-early 29, keys 12 |
| The MARC night at 0.005 on nodes of 4 GiB, ce15236b | tiles 91, keys 91, light-early 36, light 34, late-count 12 |
| The same on nodes of 512 MiB and one thread | tiles 575, keys 104, light 99, light-early 98, late-count 28 |

The small nodes took 323 µs a record, against 80 on nodes of 4 GiB at the larger scale. The host was busy during that one run.
On a quiet host at scale 0.005, they took 212 µs against 68, and three quarters of the difference is in the tiles.
The five-field job took 224 and 229 seconds in `next-night.py`, as the nodes' first job of that size. As a second job, at ba78d487 on another VM, it took 174.

## What is left

The stages above add up to well under half of those 24.5 seconds. In one profile of a 27 s job, the compiler took 7.8 s and the collector 2.8 s:
a warm-up on generated records leaves branches that real ones take for the first time. So the next gains lie outside the tasks, or at a larger scale.
At 81c71ffe, the reader and the load had not been changed.

## What went wrong

- The giant of one title took 34 to 36 seconds on nodes of one thread, and takes 43 in the benchmark's nodes of two. The cause is not known.
- The balance on real records went from 1.08 to 1.15. [slack-in-the-balance](slack-in-the-balance.md) has the cause.
- A benchmark of the five-field night gave nothing: all six runs passed their limit of 170 s, and a pipe hid their output.
- Time limits were too tight again at 8540296a. The five-field night did not finish a night with changes in 380 s, and the MARC night at 0.005 gave no job in 330 s. Both ran later, the first at half the scale and the second from files made beforehand.
