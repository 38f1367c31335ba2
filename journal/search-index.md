# An index for `find` and `match`

## The problem

[Both searches grew with the data set](searching-publications.md). `find` folded a field of every record, and `match` read 4 bytes for every key.
At five million records the quickest `match` took 45 ms. At 900 million, each search would do 180 times that work.

## Options

Only the chosen design was built. The others lost on paper.

| option | verdict |
| --- | --- |
| One inverted index, sorted across the cluster | A search would ask one node. But all words would cross the network, and the index would need layers and deletions. |
| Filters in the holders' heaps, made by the first search | Nothing is stored, but the first search after each restart scans everything. |
| A Bloom filter for each segment | At 1% false hits, a search of 100,000 segments still reads 1,000, after a probe of each filter. |
| A hash table for each task's segments | Chosen. No posting is exchanged, and a file gives a false hit for one term in a thousand. |
| Rows in the postings of words too | Two common words would then be told apart. But every occurrence takes 5 bytes, where a segment's distinct word takes 3. Only keys have rows. |
| A second copy of the members of big blocks | It would shorten the slowest matches, but store again every record that has a big key. |

The index describes stored files, which never change, and knows nothing of live rows. So it needs no deletions. A later publication keeps each file of which half the segments remain.
The index only rules out. A segment that the index lacks is read, so neither a compaction nor a new revision of `fold` can hide a record.
A publication no longer keeps the job's key hashes, as the postings replace them.

## Measurements

All figures are single runs on four cores of a busy machine, whose load was 45 to 90. They show sizes, and are no fair comparison.
One node of four threads held 5,040,000 records. "Before" had 101 matches and 6 timed searches each, on a less warm node. "After" is `benchmarks/publish.py --requests 300`.

| request, in ms | before: median | slowest tenth from | after: median | slowest tenth from | slowest |
| --- | --- | --- | --- | --- | --- |
| `match` of one record | 102 | 241 | 46 | 120 | 772 |
| `find` by OCLC number | 254 | | 33 | 66 | 68 |
| `find` by a whole title | 851 | | 68 | 126 | 505 |

The mean of `match` was 90 ms, which is just the target. The slowest requests gained nothing: 650 ms before.
They were not profiled. The likely cause is that a large block has members in every segment, and a segment's column is one compressed frame.

Five nodes, nine million records, in processor seconds:

| night | job | entities | `publish` | `merged`, later with `--since` |
| --- | --- | --- | --- | --- |
| first | 150.6 | 37.8 | 82.8 (55%) | 80.5 (53%) |
| 0.1% changed | 16.4 | 9.0 | 19.1 (13%) | 8.9 (6%) |

The shares are of the full job, and the targets are 100% and 20%. A first `publish` took [34% without the index](publications.md), in another run. The guess had been 15 points more, not 21.
For 27,000 MARC records on new nodes, the shares were 16% and 27%, and then 16% and 9%. A large MARC night was not measured.

## What failed

The test that small changes keep little grew by 23%, where it allows 10%. Its nights were all full jobs, which store new key hashes, so both kept publications had their own postings of keys.
The test's nights now build on each other, and its limit is unchanged. A user who runs `--full` every night does keep the keys twice, as with the hashes before.
