# Checked temporary files

**The problem.** Stored files and partitions had checksums, and temporary files had none. [One flipped bit](bugs/flipped-bit-in-an-upload-is-confirmed.md) there became part of all three copies.

**The choice.** `TemporaryFile` only appends. It keeps a CRC32C of every 8 KiB on the heap, and checks each read. Sums inside the file would have broken up the ranges that Parquet maps, and would pass a block whose later write was lost.
Larger blocks would save heap, but `serve` reads single records, and a zip's directory is read in small steps.

**Mapped Parquet.** A column's chunk may be larger than the heap, and the decoder wants it in one piece. So each view is checked before and after its use, and the second check goes before the decoder's own error.
It would miss a page that is dropped, read back wrongly, dropped again and read back rightly, all within one chunk. Copying page by page would close that, but takes unbounded memory for the single large pages that some writers make.

**Mapped tables.** A dump's digests, the versions of a harvest and the members in `explain` are written and read at random. None of these options was timed.

| option | why it lost |
| --- | --- |
| A page cache of our own over `TemporaryFile` | It needs a fixed size, so a large table would cost a call for each look-up even with free memory. |
| One sum, checked at the end | A wrong word may be used, or make a loop endless, before the check. |
| A check inside each word or line | It passes an old page, which is what Linux gives after a failed write-back. |

`CheckedTable` keeps 32 bits for each 128 bytes in memory. The sum is an XOR over words, so a write need not read the line, and threads can set bits without a lock. Marks of rows became bits instead of bytes.

**What the check cost.** A repeated dump of 3.6 million records went from 3.5-4.1 s to 5.1-5.5. Nearly all of that was building the table of digests: each row waited for three cache misses in turn, under one lock.
A reader now keeps its last checked line, whole lines are written with a fresh sum, and the slots of 64 rows are fetched together. Every word that is used is still checked.
These are the seconds of such a dump's table, look-ups and index, without parsing, in a cold process on four cores. Each build ran three times in turn, but the third row only twice and earlier.

| | the table | all |
| --- | --- | --- |
| unchecked | 0.39-0.42 | 1.4-1.6 |
| checked word by word | 1.31-1.53 | 2.6-3.2 |
| checked by the line | 1.08-1.22 | 2.4-2.6 |
| and fetched ahead | 0.52-0.56 | 1.6-2.0 |

**Left as they were.** Partitions in `scratch/` carry their checksums from node to node. The embedded engine's files already had them, and are too many to keep open.
