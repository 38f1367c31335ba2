# A MARC night as hard as real records, with a known pair count

## Problem

All tuning up to release 0.5.0 used five generated fields. Users run the preset on MARC, where a job cost
36 times as much as on the same number of records from `generate-marc`. Those records are a quarter of the real size,
and have no parts, few names and almost no large blocks. So no benchmark showed the cost, and nothing could check a count at scale.

The preset makes the count harder than [five fields](generator-by-construction.md) did. It has nine rules, and three of them
join records by accident: eight letters of the title with the year, the same with the pages, and any name with the year and the pages.

## Options for the count

1. Multiply real records and change their rare words. Rejected: the project would hold public text, the block sizes would be an artefact
   of the sample, and only the engine could count the pairs.
2. Share names between blocks, and keep name, year and pages unique by giving each family a cell of that space. Rejected unbuilt.
   Every variation of a year or page count would have to stay in its cell, for each of a record's names.
3. Start every title and every name with eight letters that spell a permuted number. Chosen.

The full night needs 2.7 billion such stems. Five syllables, as with five fields, are too long for the key. Ten patterns of five
consonants and three vowels give 4.1 billion. No two vowels meet, because `umlauts` would drop an e and make two stems equal.
A statement of responsibility starts with a forename of exactly four letters, so its key of twelve still holds a whole stem.

Each block has one thing that all its members state: the year, the pages or the surname. A small block's editions differ in the year or in
the pages, so name, year and pages act like one more identifier of an edition. The rule for five fields then counts both nights.
No pair depends on an ISBN or LCCN alone, because the preset drops placeholders, and among 1.8 billion numbers some are.
The set's one ISBN is the exception. One accident remains: two sparse records could have the same 64-bit fingerprint,
which is estimated at one full night in a thousand.

The series have a real year. With an open date, as real map sheets have, a preset that ignored such dates would lose the giant.

The price is that names repeat less than in real catalogues, and each title has one word that no cache has seen.

Release 0.5.0's `preview` gave the generator's 662,022,405 pairs at scale 0.001, and its counts for two later nights. The new preset gave the same for the first night and the next.
`NightTest` ties the count to the preset, and checks that each key of a title or name holds a whole stem. The count alone would miss
a shorter key, since small nights have too few blocks to collide.

## Is it as hard as real records?

`benchmarks/cost.py` ran release 0.5.0 on five warm one-thread nodes, on four cores of a busy AMD EPYC VM. Real and generated inputs
ran in turn on one cluster, three times each. Figures are the nodes' processor time: the median, and the range.

The real records and map sheets are US government records (GPO). The other two real giants put one title, or one opening and one year, on real GPO and HathiTrust records.
"Records" are 123,115 real ones without the map giant (3.7 million pairs), and as many from the families of scale 0.0003 (1.6 million).

| what | real | generated | generated / real |
| --- | --- | --- | --- |
| Load, µs a record | 51 (50-96) | 49 (38-96) | 0.95 |
| Job, µs a record | 168 (143-227) | 149 (129-187) | 0.89 |
| Entities, µs a record | 27 (24-39) | 50 (37-56) | 1.9 |
| One title and author, 40,000: ns a pair | 27 (25-31) | 32 (32-33) | 1.2 |
| Varied titles, 20,000: ns a pair | 134 (130-150) | 159 (157-161) | 1.2 |
| Map sheets, 5,202: ns a pair | 8,030 (7,470-8,140) | 7,780 (7,060-8,300) | 0.97 |
| Result bytes a pair in those three giants | 0.059; 0.87; 0.075 | 0.082; 0.80; 0.099 | 1.4; 0.9; 1.3 |
| Bytes a record; after gzip | 2,000; 384 | 1,750; 442 | 0.88; 1.15 |

Generated records cost more in entities because most of them have copies, as in a union catalogue. The real set is one library's.
The repetitive giant has a third of the real one's matches, and its entities cost 6.4 s against 9.1.

## What went wrong first

- **Copies made the giants too easy.** The first version kept the five-field night's four editions in ten records. Its varied titles cost 107 ns
  a pair against 179, and its sheets 3,700 against 8,000 (one run each). Counting distinct values showed why: 43 to 46% of its titles differed,
  and 92 to 100% of the real ones. A scorer that joins distinct values could have had a fifth of the work. Now one record in twenty is a copy.
  Titles also grew in the same step, from 75 bytes against the real 105, so the two gains were not measured apart.
- **The first plan had no middle blocks.** With the five-field night's sizes, blocks of 11 to 255 have a fraction of a pair for each record. Real records
  have 15, and those pairs cost twice as much as the small blocks' do. The deck now has such blocks, and the big blocks shrink by a
  power of 1.22, not 1.2, so the total stays at 667 billion.
- **Idle nodes are not silent.** The script first waited for five nodes to use under 0.15 cores, and hung: they idle at about 0.2.
  It now waits for 0.4, and prints the rate that it saw, so that slow background work shows.

## Speed

A record takes about 11 µs on one busy core, or a fifth of its load. A process first spends about 4 s on compiling, so piping
many small sources costs more than writing a part's files in one call. With only the quick compiler, 100,000 records took 3.1 s against 5.7, but a million took 24 against 15,
so the launcher is unchanged. Records are built as text and framed once; marc4j's writer was not tried.

## In detail, as of release 0.6.0

### The MARC night

With `--marc`, the records are ISO 2709 in UTF-8, and `job.yaml` is the [preset](../docs/matching.md#the-marc-preset).
All their text is invented. With seed 1:

| scale | records | pairs | giant block | sources |
| --- | --- | --- | --- | --- |
| 1 | 900,000,000 | 667,252,050,986 | 400,000 | 4,000 |
| 0.01 | 9,000,000 | 6,657,564,207 | 40,000 | 40 |
| 0.001 | 900,000 | 662,022,405 | 12,649 | 4 |
| 0.0001 | 90,000 | 64,984,894 | 4,000 | 4 |

A record has about 31 fields and 1,800 bytes, with subjects, notes, links and holdings. Gzip makes it four times smaller.
Copies of an edition differ in cataloguing rules, slips, accents, subtitles, page counts and identifiers.
About 10% of blocks have accents, which some libraries write decomposed, and 6% have Cyrillic or Han titles in an 880.

Block k has `400,000 * sqrt(s) * min(1, (5/k)^1.22)` records, down to 256. These big blocks take three kinds in turn:

| kind | its records | their shared key |
| --- | --- | --- |
| `repetitive` | have one title and author, and no page count | title and surname |
| `distinct` | have varied titles that open alike, by different authors | title and year |
| `series` | are the numbered sheets of a map series | title and year |

- **The ISBN giant** is as with five fields.
- **True entities** are editions: 1 to 4 copies in a repetitive block, and nearly always one in the other big blocks.
- **Middle blocks** of 11 to 255 records hold about a fifth of the other records. They are of the same three kinds, or hold one body's reports with the same year and page count.
- **Small blocks** hold the editions of one work, mostly in 3 to 10 records. A stray has another opening of the title, and meets its edition only through an OCLC number or through the name, year and extent.

Every title and name starts with eight letters that no other block has, so no key joins two blocks by accident.
The pair count holds for the preset's blocking rules, also those of release 0.5.0.

A record takes about 11 µs to make, after a few seconds in which the JVM compiles.
The [journal](#is-it-as-hard-as-real-records) compares what these and real records cost to load and match.

`generate-marc` is a different command. It makes a small, plain sample for the [tutorial](../docs/tutorial.md), without a pair count.
