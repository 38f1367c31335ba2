# Masks by id

## The problem

A job that builds on another keeps its parent's files, so the pairs of every record version that went must be hidden. Even 0.01% changes touch nearly every file, which rules out rewriting.
Masking may take about 280 ns a record on the five-field night and 375 ns on the MARC night, which is a quarter of what the whole job may cost at 0.1%.

## Options

| design | the job | a reader |
| --- | --- | --- |
| A bitmap of members for each section | Decodes the ids of every layer, every night | Tests a bit |
| Each night's ids in files of their own | Writes only that night's ids | Fetches up to 30 ranges for each file |
| One table of ids by the buckets of their keys, copied each night (chosen) | Copies the table, and reads no result file | Fetches the buckets of the file's keys, and looks up the members |

Only the last was built whole. For the first, I timed its least work, decoding and looking up all ids, on the files of real jobs: one thread of a busy machine, two runs.

| | records | ids in the full result | time | ids in ten layers of 0.1% | time |
| --- | --- | --- | --- | --- | --- |
| Five fields, scale 0.002 | 1.8 million | 2.56 million | 119, 180 ms | 2.88 million | 132, 143 ms |
| MARC, scale 0.0003 | 270,000 | 0.69 million | 35, 59 ms | 0.78 million | 38, 49 ms |

A layer with a 600th of the pairs has a ninth of the ids, because one changed member makes it list its whole block. With 30 layers, bitmaps would take an estimated 280 to 330 ns a record with five fields, and 540 to 750 ns with MARC.
Large blocks hold a far smaller share of the records at full scale, where bitmaps would do better.

The table has two prices.

- Masking cannot count the pairs that it takes, so the job cannot compare that count with the pairs that it subtracts. The job checks that every id that was sent is stored, and that an index names every file. `verify` counts the unmasked pairs, as does a job that counts its histogram again.
- A file whose keys are spread widely needs much of the table. Its reader then holds only the ids that a filter of the file's own ids lets through, but still decodes them all.

A file is opened only from a `MaskedFile`, which the manifest hands out, and the mask is applied in a page's scans. So the entity flow needed no logic of its own, and its shortcut for components in which all pairs match still counts each pair once.

## Reading 30 layers

`benchmarks/layers.py` gave these processor seconds of five nodes, after 29 nights of 0.1%, with four runs each. Two clusters shared four cores. The pairs equalled the full job's.

| | five fields: layers | full | MARC: layers | full |
| --- | --- | --- | --- | --- |
| All matches | 4.5 to 5.9 | 2.9 to 3.4 | 1.9 to 2.5 | 0.6 to 0.9 |
| The pairs of 20 records | 4.0 to 4.8 | 0.9 to 1.3 | 3.7 to 5.7 | 1.4 to 2.5 |
| `verify` | 9.9 to 11.7 | 4.8 to 5.4 | | |

The aim was half as much again, and these scales miss it. The layers have about three times the files and ids of the full result.
In a profile of reading the MARC matches, decoding the mask took 11% of the samples, decoding and looking up ids on the holder 14%, decoding them again on the answering node 11%, and scoring the headers' outcomes 12%. Scanning pages took 11%.

## What failed

- Commit 4b978c75 looked up only the members of selected pairs, and sent only their ids on. The same MARC result then took 2.1 to 2.8 s against 0.8 to 1.2, on nodes that had just restarted. Before, it took 1.7 to 2.1 against 0.6 to 0.8. That shows no gain, so it was reverted. Fewer files in a layer, or match files for layers, look more promising.
- `verify` at first compared a match file's unmasked pairs with the number that it stores, and called sound results faulty. The seeded tests of `verify` were too small to have match files. The benchmark found it.
