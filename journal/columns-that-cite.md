# Columns that cite their originals

## The problem

With its tables, a first MARC night peaked at 1.04 of release 0.7.0's disk, and the aim was 0.85. That is 150 of the 840 bytes that one copy of a record takes.
A title was stored three times: in the original, in the columns, and in the job's table `rows`. Within the columns it stood twice, as `title` and `title_main`.
Text was 150 of the columns' 181 bytes on the night, and 105 of 133 for real records.

## Which copy should go

| option | bytes that go, night | verdict |
| --- | --- | --- |
| The columns: each reader derives the fields | 181 | [Lost before](marc-stored-once.md), by 20 µs a record. |
| `rows`: segments hold small pages of rows, and a job points into them | 174 | The pages were prototyped, and lost: see below. |
| The originals' text: an original cites the columns | about 125 | Jobs would pay nothing. But one original would need a segment's whole columns, which take 2 to 4 ms instead of 0.9, and a fault there would damage what cannot be made again. Not built. |
| **The columns' text: a column cites the originals** | **127** | Built. Originals stay whole by themselves, and nothing outside a segment changes. |

A load cannot share one dictionary among thousands of sources that arrive side by side, so the prototype gave each segment its own, of 64 of its rows.
Its rows took 180 bytes on the night and 135 for real records, which is no more than the columns. Reading all fields took 2.0 to 2.2 µs a record instead of 0.7, whatever fields were wanted.
But the whole night has 120,000 segments, so a look-up would nearly always have to fetch and unpack a dictionary too: 45 to 62 µs and two reads, instead of 9 to 14 µs and one.
And a job would keep the segments that dumps and compactions have replaced, with their originals. That would make rounds and `match` pay every day for a gain on the first night.

## The design

A page of originals was [grouped by tag](marc-stored-once.md#originals-grouped-by-tag-kept) already. The streams of 26 tags now form its *head*, a frame of 570 to 710 bytes a record, and a segment stores all heads together.
A cited column gives each value as spans of a head, with spaces between them. Each span has a stream, a length, and a gap from that stream's last span. Text that is not found, such as a title that NFC has changed, is stored as it is.

The writer finds the spans by comparing bytes with the starts of the row's subfields. The parser could have told it where they are, for about 1 µs less.
But then every path that selects, joins or renews rows would have to carry those places, and a wrong one would give wrong text. Now a compaction cites as a load does, and a column that is not in the heads stays plain by itself.

## What each change gains

Bytes are for one copy of a record. Times are medians of 13 to 15 rounds, with old and new code taking turns in one process on a very busy machine, for 20,000 records of the night.

| change | bytes: night; real | time |
| --- | --- | --- |
| Before | 486; 396 | |
| Citing, with heads of 24 tags | 366; 323 | See the next table. |
| A table of 2^15 entries for Zstandard | 359; 319 | About 0.3 µs more |
| The tags 246 and 776 in the head too | 343; 312 | A head is 11 to 13% longer. |
| Matches from six bytes on | 337; 309 | Nothing measurable |
| All of a page's terminators are found in one pass | | 0.2 µs a pass instead of 0.65, also with AVX2 alone; about 0.8 for a load |
| Only the wanted originals of a page are put together | | One original takes 0.9 ms instead of 1.0. |

| µs a record | before | now |
| --- | --- | --- |
| Parse, and compress the originals | 14.0 | 13.9 |
| Write the segment | 2.2 | 3.0 |
| Read all fields | 0.67 | 1.41 |
| Read all originals | 2.8 | 2.8 |
| All fields of one record, in ms | 3.6 | 2.0 |
| One original, in ms | 1.0 | 0.9 |

A first night reads the fields three times, so its computing rises by about 3 µs a record. Each of three copies has 149 bytes less to be sent, synced and scrubbed.

## Wrong guesses

- I expected the cut into a head and a rest to be free. It cost 19 bytes, since 246 and 776 repeat the title, and could no longer refer to it. Subjects and notes in the head gain under two more.
- Finding a value among its row's subfields takes 0.8 µs. Testing eight hashes at a time, without a branch, gained under 0.1. The time is in comparing the bytes.
- [Vectors](marc-stored-once.md) seemed out of reach without the vector module. The compiler vectorizes the search for terminators by itself, once it is cut into two loops. As one loop it took 0.36 µs.

## What is left

The night's columns now take 55 bytes: 8 are the fingerprint, about 7 the sample, and 7 text that NFC has changed. Small loads have no heads, and neither have pages that were stored earlier, which a compaction copies as they are.
