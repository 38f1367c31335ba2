# The scratch files of a MARC job

## The problem

The whole MARC night peaked at 3.3 TB, of which 1.5 were partitions. With the job's tables it peaked at 4.0, though that run also repeated its first pass.
Everything stayed until the last light task had ended, and the tables were written meanwhile. These are the bytes a record of one job in one process:

| partitions | real | night | night, compressed in blocks of 4 MiB |
| --- | --- | --- | --- |
| Kept records | 683 | 630 | 433 |
| Stubs, members of big blocks and postings | 420 | 536 | about 100 |
| Late entries | 804 | 488 | 160 |

## Options

**Compress what spills.** The last column flatters it. A block compresses well because it has all copies of a record, but a reader fetches one partition, which has about 2 KiB of a block.
Only the kept records lie together, and they shrink by a third. With the design below they are gone by the time of the peak, so this was not built.

**Send late entries in waves.** Four waves would leave a quarter of the late entries. Each wave reads all kept records again and ends with a barrier. Not built.

**Let late entries replace the kept records.** A part's kept records have one reader, on the same worker, whose output is about as large. So they lie in a file of their own,
and once that reader has finished, they are evicted before anything else spills. That saves what any number of waves would, with no further pass. It also spares the kept records a copy through the sorter.

The stubs stay. A lost count needs the stubs of all parts, so without them one dead worker would repeat the whole keys stage. A dead worker's late entries need only kept records that died with it.
If a reader is repeated all the same, it finds its input lost, and the scheduler makes that part again. Nothing is evicted while the heap has room.

**Write the tables last.** They now start when the light tasks have ended and the late entries are released, and take about that room. Jobs of small records and change rounds keep the old order.

## Result

Five nodes of 640 MiB, which spill most partitions as the whole night does, ran the night at scale 0.0006. The disk was read once a second. Matches and entities were equal.

| | peak disk, MB |
| --- | --- |
| Release 0.7.0, which has no tables | 2,082 |
| Now, in two runs | 1,650 and 1,739, or 0.79 and 0.84 |
| A second full job beside the first one's result, as in the background | 2,487 |

In the last run a node was killed during the late entries, so its peak includes healing, and its answers were equal too. About 80 MB of the gain are [the originals'](marc-stored-once.md). The two changes here were not measured apart.

## What it costs, and where it does not help

The tables no longer fill the wait for the last light tasks. On 210 machines, half of the workers had ended those tasks a minute before the last, so the job may take up to that much longer there. That was not measured.
A cluster whose partitions fit its heaps has no scratch files to save. Its peak is what it keeps, and the tables make that larger than in 0.7.0.
