# One kind of table

## The problem

Publications are to follow each other within a second, and jobs are to find their rows by look-ups. The tables were made for one publication a night:

- Each publication wrote all changes since the last fold again. Over 10,000 updates of five rows that is 249 million rows.
- It read the whole table of entities, only to count it and to list the largest.
- The times of changes and the renamed ids each had a layering of their own.
- A look-up read a file's whole index and unpacked 16 KiB. Its cache served only requests, and lay outside the memory budget.
- Keys were bytes, and a layer could only replace all rows of a key. One new member of a block of 400,000 would have rewritten the block.

## What was chosen

| question | chosen | instead of |
| --- | --- | --- |
| Numbers and short hashes as keys | The row's hash is the number itself, and its key has no bytes. Sorters, spans and cursors stay as they were. | A second family of classes for primitive keys |
| Cancelling | Rows count with a sign, so a row and its cancelling vanish when they meet. | "The newest mention wins", which is forgiving, but must keep every cancelling until the base is merged. A record that is edited all day would lengthen its keys' look-ups without end. |
| Finding a page | The index keeps its layout. It is read in blocks of 256 entries, and the first block is guessed from the key's place in the file's span. | A second level of index, which old files lack |
| The cache | Ranges of bytes in the node's store, with up to a third of the budget for caches. Tasks, work on a holder and requests share it. | The runs' cache, which each small round would find empty |
| Merging | A layer is due once the newer ones together are as large, and the base at a quarter. An update writes its rows and the due layers in one pass. | Writing the layer and then merging, which takes two files |
| Merging in the background | Updates merge only above the last large layer, and the background only from there down. Neither needs a lock. | |
| The census | The totals change by what a look-up finds under each new key. An edition lists the 400 largest entities and shows 200. If fewer than 200 are left, the table is counted again. | A table of all entities by size, which costs the first night an exchange |

The right-hand column was weighed by reasoning, and not built.

A publication's tables that have the same number of shards are saved by the same tasks. So a small publication saves its tables in one task and one file, where it took up to
seven stages and six files. One more stage first combines its changes. A file stays while any of its tables does, so a piece over 256 KiB gets a file of its own.

## Measured

`benchmarks/tables.sh` runs in one thread, on four million rows like those of the table of records. Files are in the page cache, and each read opens its file and checks blocks of 16 KiB.
Times of look-ups and scans are medians of five passes in one run, on a machine with a load of about 50. Trust the ratios more than the times. The rows for 0.7.0 come from the same program on its classes.

| each row adds one change | bytes a row | scan, ns a row | look-up, µs | from the cache, µs |
| --- | --- | --- | --- | --- |
| 0.7.0 | 11.7 | 128 | 85 | 57 |
| the index in blocks | 11.7 | 126 | 75 | 58 |
| **pages of 4 KiB** | 12.3 | 160 | 44 | 20 |
| pages of 2 KiB | 13.0 | 185 | 34 | 13 |

| after 10,000 updates of five rows | rows written | ms an update | layers | look-up, µs | from the cache, µs |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 248,908,213 | 9.4 | 1 | 142 | 96 |
| merging layers, without filters | | | 7 | 208 | 112 |
| **with filters of two bytes a key** | 358,280 | 0.12 | 7; on average 6.5, at most 12 | 88 | 20 |

A row is written 7.2 times. Merging alone makes look-ups slower than one overlay did, and the filters more than win that back.
Reading the index in blocks gained little here, as a file of 16 KiB pages has a short index. It keeps the index of small pages from costing four times as much.

Pages of 4 KiB cost 5% more disk, and scans a quarter more time. Publishing still scans the table of records twice, so 2 KiB was not taken. Tables that are only scanned keep 16 KiB.

Four million hashes of 48 bits, each with a number below 800,000, take 7.0 bytes and 62 ns a row to write. That is 35 bytes for a record with five keys.
Without the cache, a key costs 35 µs alone, 20 µs in a batch of 1,000, and 1.8 µs in one of 100,000, which is a scan.

### The limit

A look-up must unpack one page and pass half of its rows. At 1 GB/s and 20 ns a row, that is about 6 µs, so the cached 20 µs are three times the limit.
An entity takes two look-ups, and 20,000 a second then take 0.8 cores. Keeping pages unpacked would close most of the gap, for about twice the memory. It was not tried, because a request costs far more elsewhere:

| through HTTP, in the last 30 of 50 seconds | median, ms | slowest 1% from, ms | processor time of the nodes, ms a request |
| --- | --- | --- | --- |
| 0.7.0 | 9.2 | 14 to 17 | 2.0 to 2.2 |
| now | 8.9 to 9.1 | 13 to 15 | 1.9 to 2.1 |

That is one run each of 0.7.0's `LookUpLoad`, at 1,000 a second on 900,000 records after five small publications. Five nodes and the client shared four cores, and every answer was right.
The difference is within the noise. The tables are about 2% of a request, so the target of 20,000 a second must be won in HTTP and in the question to the leader.
A comparison on a quiet machine, with `current.sh --scale 0.0005 --look-ups 20000 rounds day`, gave no figures: it allowed a run 100 seconds, and neither version finished in that time.
So the gain of a whole round is not measured.

## What is left

- A publication merges even the base in its own run. Nothing starts `LayerMerge.ofLarge` yet.
- It still saves four small lists of its tables, one after another, and its search index.
- The dictionary was tested, but not timed on real records.
