# Should MARC be stored once?

## The problem

A load stores each MARC record twice: as about 50 derived columns, and as its original. The job's table `rows` then holds the derived fields a third time.
A copy of a real record took 130 bytes of columns and 284 of original, and one of the night 181 and 350. The disks decide how many machines a night needs.

## Originals alone, with the fields derived by each reader: lost

This stores the fewest bytes, and the load would derive nothing. The readers were built and timed ("Time fields that are derived when they are read", removed by the next commit).
These are µs a record on one thread of a busy machine, the best of twelve rounds over six real files.

| reader | stored columns | derived from originals |
| --- | --- | --- |
| All fields of a segment | 0.58 | 11.4 |
| Two fields | 0.19 | 11.4 |
| All fields of one record | 2,100 | 1,000 |

Leaving out the columns would save the load about 8 µs. But a first night reads the fields four times: for the sample, the keys, the table `rows` and the entities' rules.
A dump's check for lost fields needs them during the load anyway. So the night would cost at least 20 µs more, of about 130, to save a fifth of its stored bytes. The load's side was not built.

## Originals grouped by tag: kept

`TagStreams` puts a page's fields of one tag together. These are bytes a record, with the load's Zstandard settings, for 31,198 real records and 27,212 of the night.

| layout | page, KiB | real | night |
| --- | --- | --- | --- |
| By record, as before | 240 | 287 | 350 |
| By record | 1,000 | 275 | 339 |
| By tag | 240 | 274 | 319 |
| **By tag** | **500** | **262** | **298** |
| By tag | 1,000 | 249 | 278 |
| Names and titles in one stream | 500 | 258 | 293 |
| By the tag's first digit | 500 | 265 | 306 |
| By tag, with a table of 2^15 entries | 500 | 251 | 280 |

I expected more, and no cost in time. Grouping takes 1.9 µs a record, and loads in one process became about a tenth slower.
Reading all originals takes 1.2 µs more each. Reading one takes 0.7 ms instead of 0.2, and took 1.2 ms with pages of 900 KiB, so pages have 500.
That is about 1% of a night's processor time for 4 to 6% of its disk.

Copying each field while its end is sought, into a buffer for each tag, took 1.7 µs ("Group MARC by tag while it is still in the cache", reverted).
Either way a record has 40 fields, and each ends with a mispredicted branch. Vectors would avoid that, but the command line reads originals without the vector module.

A page says which form it has, so compaction still copies old pages as they are. Pages under 64 KiB stay plain, so a small load does nothing new.

## The copy that should go

Columns and `rows` hold the same values in about the same bytes: 130 and 126 for a real record. If a segment held small pages of rows in place of columns, a full job could point into its snapshot and write no `rows`.
That would save a fifth of the stored bytes and about 5 µs a record, and make one record's fields a hundred times cheaper to read. It needs a dictionary at load time, and a base that keeps its segments through compactions. It was not built: [the columns cite the originals](columns-that-cite.md) instead.
