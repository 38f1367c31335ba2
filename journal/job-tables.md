# A job's tables

## The problem

A job with one changed record read the whole catalogue. It probed every stored key hash against a Bloom filter, and decompressed each segment with a wanted row. On 2.7 million MARC records, that stage took 1.6 s of task time for one record.
`match` paid a whole segment for each candidate. Both need to get from a key to a record's fields by look-ups.

## The design

Each version of a record gets a number. `rows` maps the number to the id and the loaded fields, and `keys` maps 48 bits of each key and of the id to numbers. Both are layered tables.
A round looks its keys up in sorted order, sends the hits to ranges of numbers, and fetches the rows there. Everything after the keys stage is unchanged.

Numbers say nothing of where a row lies in a batch. So dumps, undos and compactions, which all needed care with the hashes of segments, no longer touch the index.

## Choices

**The tables have their own stage.** The plan was that the keys stage writes `rows`, and the count stage `keys`, without an exchange. But a task writes partitions or files, not both, and entries carry no number.
So the keys stage sends 11 to 13 bytes for each key, and one more stage sorts those and decodes the segments again. The plan was not built. In a profile of the first version, decoding again was about an eighth of the tables' cost, and sending the keys under a twentieth.

**`keys` leaves nothing out.** Leaving big keys to the stored blocks would save a few bytes for each of their members. But the keys stage cannot know yet which blocks will be stored.
The lists also keep an old saving. If a stored giant owns all pairs of another block, a change must not fetch that block's members. The look-up subtracts the giant's list.
That has to be exact, so the numbered big keys have table keys that no other key can get. Records with thousands of keys need no case of their own any more.

**`rows` only grows.** Only `keys` says what is live. A tombstone would make each new layer overlap all others, and spare only rows that the next full job drops anyway.

**Two stages look up, not one.** A task could look its own records' keys up, but on a large night each key would then be a call to another node. Sorted shards read no page twice.

**The warning about sources without keys** was a by-product of the scan, which I had overlooked. Now a source is read only if it has changed, and if it is small enough for all its records to lack a key. The reading ends at the first key.

**The tables' files are still read through by each later job,** like all inherited files, since a damaged parent must lead to a full job. That check now reads about 200 bytes more for each record.

## What a full job pays

The tables have since become [cheaper, and start earlier](cheaper-tables.md). All figures are for 129,339 real MARC records under the preset. The tables take 222 bytes a record, and the job's peak disk on five nodes rose from 208 to 285 MB.

| processor seconds of the job | without tables | with tables |
| --- | --- | --- |
| The first version, in one warm process on a busy machine | 9.7, 10.2, 9.5 | 11.8, 12.3, 11.3 |
| After tuning, the same on a busier machine | 14.2, 12.1, 13.1 | 14.4, 14.8, 13.4 |
| After tuning, on five nodes, by `benchmarks/cost.py` | 22.3, 28.5 (release 0.7.0) | 26.7, 28.6, 31.8 |

So the first version added a fifth in one process, and the tuned one 8%, with single pairs from 1 to 22%. On five nodes the means differ by 14%, but the ranges overlap, and other changes since 0.7.0 count too.
The runs shared their machine with two other benchmarks, and my time limit cut off the third run of 0.7.0 and all runs of generated records.

In the first version's profile, compressing the rows took 32% of the added time, and decoding and encoding them 24%. Sorting and writing `keys` took 26%, and the dictionary 13%.
I then sorted the keys as plain numbers instead of row objects, and halved the dictionary's sample. Neither was timed by itself.

## What a round gains

It has not been timed. `JobTablesTest` shows that a round finds its partners although their segments are lost, and that a small round adds one file for both tables.
