# Cheaper tables, and earlier ones

## The problem

A full job of five fields took [40 to 54 s on 500 machines](a-night-and-day-on-1000-machines.md), and a worker sent 690 MB where 0.4.0's had sent 282.

We counted each task's bytes on ten local nodes, three of them compute nodes, with 2.7 million generated records. These are bytes a record between nodes, in the fourth job. Above 256 members, the partitions and most input travel twice.

| what is sent | 0.7.0 | before | after |
| --- | --- | --- | --- |
| Entries | 119 | 118 | 118 |
| Input that other nodes fetch for the sample and the keys | 20 | 19 | 17 |
| Copies of sub-blocks and results, and reads of sub-blocks | 53 | 53 | 54 |
| Copies of the hashes of keys | 23 | | |
| Postings | | 29 | 19 |
| Copies of `keys`, of 19 bytes each | | 43 | 43 |
| Input that is fetched again for `rows` | | 13 | 12 |
| Copies of `rows`, of 87 and then 59 bytes each | | 190 | 128 |
| **All that crossed the loopback device** | **217** | **469** | **395** |

| µs of a task's own thread, for a record | 0.7.0 | before | after |
| --- | --- | --- | --- |
| Sample, keys, gather and count | 2.5 | 2.5 | 2.6 |
| Light blocks and tiles | 5.5 | 5.4 | 5.5 |
| `rows` | | 1.11 | 0.77 |
| `keys`, or the hashes | 0.01 | 0.29 | 0.28 |
| The nodes' processor seconds, in the third and fourth job | 33.9, 32.7 | 39.7, 39.6 | 35.4, 37.5 |

So the older stages are as they were, and the tables had more than doubled the bytes. The machine was shared, and the time of unchanged stages differed by up to a quarter between runs.

On 270 real machines, 0.7.0's warm jobs took 23.0 and 19.9 s with 351 MB a worker, and the code before this change 41 to 57 s with 670 MB. Their logs showed three more causes:

- The tables began only when the last shard was counted, at second 16 of 34, and ended the job. Cores had been idle for nearly half of the first seven seconds.
- They fetched the postings so late that tasks of `keys` ran again for a node that had been given up meanwhile.
- Compute nodes seemed 0.65 times as fast as storage nodes, because they fetch their input. The plan gave them smaller shards, and about a third of the weight for costly pairs. From second 22 to 28 they were 35% idle, and the storage nodes 7%.
  The shards were then probably too uneven for the [early light tasks](light-without-a-barrier.md), of which no job had any.

## What changed

| change | gain by itself |
| --- | --- |
| Both tables start beside the exchange, as fillers before the tiles. | No bytes. The job now ends on tiles, which are small and can move. |
| Rows of under 200 bytes are written one by one in a trained [prefix code](fewer-bytes-a-record.md), in place of Zstandard's pages. | 28 bytes in each copy, and a third of the task's time. A look-up decodes one row instead of a page. |
| A posting leaves out what its shard tells of its key, and has a step in place of its version. | From 9 to 11 bytes to under 7 |
| A thread has one task for `keys`, and the shards divide evenly among the threads. | 378 answers became 90. On 494 workers, each had run two or three such tasks. |
| Workers that hold no input have their speeds compared among themselves. | By the real logs' rates, a compute node's weight for costly pairs rises from a third of a storage node's to about the same. |

The first and the last need many machines to show, and were not timed here.
Records whose keys go first keep their tables for the end, which [saves disk](scratch-of-a-marc-job.md). If the sample misses a big block, the first round's `keys` is now written in vain.

## On real machines

With these changes and others, three jobs on 270 other machines took 38.6, 38.3 and 26.5 s, and a worker sent 580 to 684 MB. In the third, the cores were 85% busy from second 6 on, so only fewer bytes can gain more.
The logs led to two more changes. With them, [500 machines](where-500-machines-wait.md#the-full-job) took 29.5 to 32.5 s, for 33.3 to 34.7 without any.

**`rows` had started beside the gathering,** to use its idle cores. The copies stretched that barrier from 1.5 s to between 3.6 and 5.8, so `rows` now waits for it.

**One starved sender cost 12 s** in the first two jobs, and in two of the six before. Nearly all counts waited for its partitions, and it never counted as down for long. Its scans took 0.4 s each, once they ran again.

| option | verdict |
| --- | --- |
| Make the partitions of every avoided node again | The verdict came at second 22 in one job, and four sound nodes got it for their syncs in another. |
| The same for every straggler | There are many, and each remake interrupts all readers. |
| Ask the readers | Chosen. One that has waited 2 s for at most three of 32 or more sources ends its attempt, keeps what it has, and names a source. After four such readers, `LateSenders` has that node's scans run elsewhere. |

On 36 local nodes we dropped one node's large answers after the gathering. Its scans were sent elsewhere 2.8 s later, and the result was exact. An avoided node also relays nothing now.

## What was not built

| option | why not |
| --- | --- |
| Build the tables when a later job, a publication or `match` first needs them | It would halve the job's bytes, to about 194 a record, and it is the only option here that could bring back 0.7.0's time. But it only moves the work. The first later job or publication would do all of it, and read and normalize the records once more. So a night that ends in a publication gets longer, and a first round of one record costs a pass over the catalogue. Only jobs that nobody builds on would gain. |
| Build them right after the commit | The same extra reading, beside the entities that the user waits for next. It also needs a run that drops, backups and later jobs know of. |
| Let `rows` point into the segments | It would save another 140 bytes. But one row of a segment costs milliseconds, so it needs [another format](marc-stored-once.md#the-copy-that-should-go) for every load, and a base that keeps its segments through compactions. It is the next step. |
| Run the tasks of `rows` only on their segments' holders | It saves about 24 bytes. But the storage nodes are the busy ones, and by our estimate computing a row costs them as much as serving its input and taking a third copy. |
| Let each holder compute its copy of `rows` | A coded row costs 0.8 µs to compute, and 0.7 to 1.2 µs to send on those machines. |
| Take the postings from the entries | Entries would need a version, and ids and big keys would still need postings. About 10 bytes are left to gain. |
| Start `rows` beside the keys stage | Fast workers would do rows, instead of taking the keys of slow ones, for which all others wait. |
| Pack `keys` by bits, or keep 40 bits of a key | Each gains 2% of the bytes, by our estimate. |

## A wrong guess

An [earlier trial](cost-of-the-first-night.md#third-attempt-where-the-generated-nights-seconds-are) had tuned only Zstandard's levels, and concluded that nothing but dropping `rows` would help. The entries' own code was a third smaller, and faster too.
