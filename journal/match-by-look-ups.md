# `match` by look-ups

## The problem

Under the MARC preset, `match` of one record on 2.7 million had a median of 37 ms and a slowest 1% from 2 s, and five nodes answered 13 a second. The target is 5 ms, 100 ms and 1,000.
[The index](search-index.md) named the candidate rows, but a segment's column is one compressed frame, so each candidate cost a whole segment. A big block has members in every segment.
A request also asked the leader twice, and looked each match's id up in the batches to learn whether its row was live.

## The design

1. A key with a stored big block is scored as tiles against that block's sub-blocks, on their holders (`SubBlockProbe`). A node keeps the prepared members in its tasks' cache.
   Rendezvous hashing sends a sub-block to the same holder from every caller, so it is kept once and not three times. Its `gone` bits come with each request, so a change round spoils nothing in the cache.
2. All other keys are probed in the job's table `keys`, and their records read from `rows` (`RecordsByKey`). They are normalized again, and their whole keys tested. Only live versions are in `keys`, so no snapshot is needed.
3. A big block that lies inside another owns no pair, and is not stored. Its list of numbers is sifted by the list of the block that was tiled. That happens in 7% of the requests.
4. A publication of an earlier release, with changed normalizers or with a lost table is scanned. A seeded test holds the two ways equal.

On 900,000 generated records, a fifth of the requests meet a stored block. A request scores 1,700 members in tiles on average, and fetches 29 rows: 7 at the median, and 353 in the slowest 1%.

## Options

| option | verdict |
| --- | --- |
| Big blocks from `rows` too | Not built. At 37 µs a row, the average request would take 63 ms, and one in a block of 22,000 0.8 s. |
| Any holder scores a sub-block | Not built. The prepared members take 608 MB at 900,000 records, and three holders would keep them three times. |
| Bound a probe's answer by its pairs | Dropped before it ran: 1,000 records in a giant would need 200 calls. A probe now gives up at 32,768 matches, and its records are halved. |
| A cache of its own for prepared members | It would take the quota that tasks' caches draw on, and never give it back. One least-recently-used cache serves both. |
| Keep reading the key postings of older publications | They were already useless under the preset, whose normalizers changed. A scan is complete, and their reader is gone. |

A table's row that is matched against MARC, and has a standard number, is not tiled. The warning about shared numbers needs its partners' loaded fields, which sub-blocks lack.

## Measurements

900,000 generated MARC records, and stored records asked at random. Five nodes of two threads and the client shared **four cores of a machine whose load was 60 to 117**. Each row is one run, so small differences mean nothing.
"Before" is the search of 0.7.0 in the tree just before this change. On three sets of 300 to 600 requests, the first and the last build gave its answers, by their digests.

| build, with nodes of 2 GiB | one connection: median; slowest 1% from | eight connections, a second | processor ms a request |
| --- | --- | --- | --- |
| before | 35; 1,156 ms | 12 | 329 |
| tables and tiles | 23; 202 | 97 | 35 |
| also the parsed job, idle preparers and scorers, and one call a node | 13; 224 | 120 | 29 |
| also small bodies in memory, and term checks 1 ms apart | 13; 382 | 95 and 115 | 27 |
| the same with nodes of 4 GiB, which keep all big blocks | not measured | 194 | 17 |

The tables and tiles give nearly all of the gain. The third row's three changes came together, because a wrapper had hidden all three from the route; that was found in a profile.
The fourth row's two changes cannot be told from the noise. They stay on reasoning alone: at 5 ms, a request that waits for the running check and then for its own loses 7.5 ms on average, more than the whole target.
With eight connections, the larger cache brought the slowest 1% from 705 and 795 ms down to 127 ms. The first 6,000 requests after that start ran at 70 a second, and one took 11 s.

## What failed

The first version filled a heap of 512 MiB in `RouteMemoryIT`. Each of 245,000 matches held its own copy of a 1,000-byte id, as tiles and rows decode an id for every pair.
A request now keeps each id once and looks its entity up once, and a probe's answer is bounded by its bytes. The figures above are from before that change.

## The roofline, and what is missed

A prototype without a network took 1.4 ms of processor time for a record with few partners, and 0.1 to 1.6 µs for each prepared member. With 1,700 members, that is 2 to 4 ms a request, or 2,500 a second and more on ten cores.
**The target is not shown.** It was not measured on 2.7 million records or on ten quiet cores; `benchmarks/match.sh` does that.

- A wrong guess was that the big blocks would fit. Their 183,000 members take 608 MB prepared, and five nodes of 2 GiB keep 550 MB, unevenly. Preparing them again took 29 to 55% of the Java samples.
- Tiles took 13%, and the node that was asked 18 to 32%.
- A two-thread node optimizes a method after 25,000 calls, and no node here had answered a sixth of that.

Next to try: smaller prepared rows, lending the idle partitions' memory to the cache, and checking the term beside the search instead of before it.
