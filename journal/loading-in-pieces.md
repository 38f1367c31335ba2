# Loading in pieces, and in bundles

**Problem.** One thread of one node parsed a whole load, so 20 million records took 16 to 18 s on 15 cores, of which four or five were busy.
And each small source cost two files in three copies and four rounds of the log.

## The limit

20 million records are 2.75 GB of CSV or 2.1 GB of Parquet. Before, they took 63 and 84 core-seconds with the client. Spread
perfectly over 15 cores, that is 4.2 and 5.6 s. So 5 s leaves little room for what spreading costs, and for Parquet none.

## Who cuts the file

| option | verdict |
| --- | --- |
| The client sends byte ranges to several nodes | Not built. It needs a new protocol, and does nothing for gzip, pipes, archives or curl. |
| Threads on the receiving node only | A node of three threads cannot use 15 cores. It is the first step of the next design. |
| The receiving node cuts, and neighbours help | Chosen. Four fifths of the bytes cross the network twice. |

A neighbour with loads of its own declines, and is first asked after eight pieces. When every machine loads its own files, no piece
should travel. Helpers are taken from the node's copysets, so that they are no new peers.

## State from row to row

Repeated headers, ids that may come once, the limit on field names, the MARC-8 tally and the numbers in messages all depend on earlier rows.
`Carry` holds them. A piece is read from the carry that was known when it started. At its turn, the queue checks whether the true carry could have changed the outcome.
If so, or if the piece failed, one thread reads on from there. So a fault is always explained by the code that explained it before.

- **A cut in CSV is a guess**, from the last quote that evidently closes a value. A wrong one leaves the piece with an unclosed quote.
  Counting quotes from the file's start would put a pass over every byte on the one thread that takes the bytes in, and an inch mark would fool it.
- **A cut in MARC is proved.** The record after it is read alone first, and must load with a title or as a deletion. No continuation can then reach across.
- **Rejects do not stop the queue.** Their positions are shifted at the piece's turn.
- **A chunk's index counts from its own first row**, and the merge adds the offset.
- **Parquet's footer is sent first** by the command line. Otherwise nothing could start before the last byte. This was not timed by itself.

`PiecesTest` compares both ways on about 800 random files. It found one difference: damage in a late page header is now reported after the rows
that were read, and not "after row 0".

## Results

`benchmarks/loads.sh`, 926ce17 and ea6cdb2 in turn, three times each, on 15 cores of a quiet VM. Five new nodes of three threads had up to 8 s to warm up.

| 20 million records | seconds before | after | nodes' core-seconds before | after |
| --- | --- | --- | --- | --- |
| CSV | 18.9, 15.9, 15.9 | 7.8, 7.9, 8.4 | 79, 58, 58 | 91, 88, 95 |
| Parquet | 20.9, 16.8, 17.6 | 10.7, 10.9, 10.4 | 99, 79, 79 | 130, 132, 127 |

**The target of 5 s is missed, and the limit is now processor time:** 12 to 13 of the 15 cores are busy. I expected spreading to add about 5 core-seconds, and
it added 30 to 50. Five JVMs now compile the readers, and run them in slow, profiling code until then. Of 34 core-seconds for 8 million records of
CSV on warm nodes, parsing took 7.2, compiling 5.8, Zstandard about 3.5, calls between nodes about 3, the disk 2.4 and garbage collection 2.1.
Those came as two files, and the search for the multipart boundary took another 2.2, on the one thread that takes the bytes in.

Next would be a scanner of plain CSV on bytes, columns that start at their final size, and Parquet's columns built without passing through rows and temporary files.

These ran once each on a machine with two or three runnable threads a core, so only large differences count:

| | seconds before | after | core-seconds before | after |
| --- | --- | --- | --- | --- |
| A million MARC records in ten files, 15 cores | 14.4 | 10.9 | 45 | 64 |
| 4,000 sources of 3 records, four cores | 109.5 | 8.3 | 353 | 25 |
| Five machines' parts of the night, a core each | 11.5 | 13.8 | 51 | 61 |

MARC is far from 4 s for the same reason. A third of its warm time is marc4j's conversion of MARC-8, which compiles regular expressions for each subfield.
Giving it only the fields with special characters should save most of that, but it also repairs ASCII fields, so the results would need comparing first.

## The night

A one-core machine gains nothing from pieces. The figure above looked like a loss, but the client's unchanged work had grown by the same fifth. So one node of each
build ran at the same time, with one copy of each file, on three parts of 900,000 records:

| core-seconds | first load | second | third |
| --- | --- | --- | --- |
| node, 926ce17 | 5.8 | 3.8 | 3.1 |
| node, with pieces and the readers in the warm-up | 5.1 | 3.8 | 3.1 |
| client, either | 3.3 | 3.7 | 3.0 |

The client cost as much as the node, and over half of that was its compiler. The optimizing compiler was allowed all of the JDK's ciphers and key exchange. Allowed only the
loops that call the processor's AES, the client took 2.3, 2.2 and 2.3 core-seconds against 3.4, 3.4 and 3.3. On 550 MB of CSV it took 2.7 to 3.2 against 2.8 to 3.6.
Keeping it out of the client's own classes gained nothing.

A source that several machines load at once loses its live count in the log, and the next part made up for it by merging all earlier indexes from other nodes.
Parts whose ranges of ids are apart are now simply added up. The bytes that a load sends are unchanged: two copies of about 84 a record.

## Memory

A load's waiting pieces share an eighth of the node's memory with other loads. Parquet's pieces were first mapped from the spooled file, and a node of 512 MB
then showed 895 MiB resident under nine loads at once. Unmapping each piece at its turn left 520. Read into reused buffers on the heap, it peaked at 505.
A load of CSV on those nodes also came through whole while one helper was killed and another paused.

## Small sources

Sending 32 sources at once in place of three still cost about 19 ms of the nodes' time for each, without compiling: mostly the log, then files. That is 19 s on four cores.
So a request now carries up to 250 sources, with one pack and one log entry. Each still is a batch of its own, with its own key, counts and place in the order.
The bundle handles only the plain outcome. A source that has a reject, shrinks too much or was overtaken is left out, and the client sends it alone under the same key.
That keeps every message and repeat in one place, and a nightly run in which most sources have rejects as slow as before.

## In detail, as of release 0.6.0

### Large files

The node that takes a large file cuts it into pieces, and up to four idle nodes help to parse them. The result and the messages are the same as if one thread had read the file.

| input | read in parallel |
| --- | --- |
| CSV, TSV and JSON Lines in UTF-8, ISO 8859 or Windows-125x; binary MARC | Yes, also when packed or piped. One thread unpacks. |
| Parquet | By row groups, if each group fits in a sixteenth of the node's memory |
| UTF-16, Spark's CSV, JSON arrays, MARCXML, MARC-in-JSON and `.mrk` | No |

One thread reads the rest of a file after a changed header, a piece with over 2,000 rejects, or a MARC record that [may continue](../docs/datasets.md#continuations) a stored record.
