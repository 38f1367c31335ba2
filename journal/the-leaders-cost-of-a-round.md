# The leader's cost of a round

## The problem

On [200 machines of two cores](the-day-on-real-machines.md), the leader limited every round while 190 machines idled. On 1,000 machines of one core, whatever it does for each node would cost five times as much, with half the processor.
We had one profile: 2,270 samples of the second leader, over 30 s and about seven rounds on 900 million records. By its top frames it had no peak. Read by callers, 36% of it lay in the twelve places below.

## What each change gains

"Samples" are those of that profile, before the change. The rows overlap a little.

| what the leader did | samples | now | before | after |
| --- | --- | --- | --- | --- |
| To learn whether a run has a fallback, the driver made it. For entities, that decoded the job's whole manifest. | 113 | The full flow is made when it is played. | A median of 189 ms passed before a round's entities began, and 552 ms after the loss. | not timed |
| Any move of any copy made it locate all batches' files again, under the state's lock. | 163 | The table remembers its last 16,384 moves, and only those files are looked up (`LocatedBatches`). | 116, 77, 106 ms for a snapshot after ten moves | 15, 22, 12 |
| Checks of the term began 1 ms apart, and asked all voters after 5 ms. | 110 | Both times grow with the cluster from 100 members on, to 10 and 50 ms at 1,000. | 795, 798, 803 calls a second | 189, 184, 182 |
| It listed 50,000 copies a second for audits, as a node with held garbage never has the table's digest. | 98 | Audits are paced for 10,000, as far as a gap of 30 s allows. | | not timed |
| It answered other nodes' look-ups in its own files. | 72 | From 50 members on, bundles go to holders that do not vote. | | not timed |
| A publication named the first and last segment of every batch, and a round sorted all sources four times. | 59 | Batches that two snapshots share are skipped, and sources stay unsorted. | 30, 29, 30 ms for the segments | 1.2, 0.8, 0.9 |
| Each commit and each step of healing passed over all lists of holders. | 45 | It asks about each node once (`FileIndex`). | 5.1, 2.8, 5.9 ms for a commit | 0.3, 0.3, 0.3 |
| It planned a compaction every three seconds. | 44 | It plans after one change for 32 batches, not 128. | | not timed |
| To show a published record, it passed over all batches. | 42 | It takes those of the id's source. | 0.33, 0.23, 0.39 ms | 0.01, 0.01, 0.01 |
| Every worker reported each period while any run lived, and again when one began or ended. | 40, without their calls | Workers outside all runs stay in their long polls (`Dispatcher`). | 1,000 reports a second in all three runs | 136 in all three |
| Each look-up of files copied the names of all held garbage, twice. | 39 | It keeps them as a set. | 1.7, 1.2, 3.3 ms | 0.05, 0.03, 0.03 |
| Every three seconds, expiry decoded the first publication's counts for all sources, three times. | 32 | It asks the archive's first segment for its time. | | not timed |

The figures come from a small program that is not kept. It ran on both builds in turn, three times each, on five cores of an overloaded machine, so they are for steering. **No round on many machines has been timed with these changes.**

- The times are medians of one thread's processor time, on a `LargeState` of 1,000 nodes, 400,000 files, 8,000 batches, 11,819 lists of holders and 20,000 held names.
- The reports are those of 1,000 pretend workers, while a run on 40 of them began each second.
- The checks had 16 askers, and voters that slept 3 to 6 ms in each call. **They pay for the gain:** a check took 11.1 to 11.6 ms, for 8.8 to 9.2 before. At 200 members, the calls fell by 38%, for 0.7 ms.

Two more changes rest on arithmetic alone. Among 1,000 members only the first 16 called the leader directly, but a calm round had about 40 tasks of tiles. Most stages would have waited about 60 ms for a gateway.
Now the first 80 do at any size, as at 200. In a full job that about doubles the leader's packets, which [cost a twentieth of a core](gateways.md#measured).

A commit used the latest roll call of the storage nodes. As rounds overlap, that was often the next round's, which among 1,000 nodes pauses up to 0.3 s and then waits for the slowest.
It now takes the last one that has ended, if that began within its own round and the last 2 s (`Attendance`). Later, answers came to [count node by node](commits-that-wait-for-little.md).

## Wrong guesses

- We took the 13% of decoding for the price of CBOR. A part was one manifest that nothing read, and a faster decoder would have hidden it.
- The cache of located batches had been built for this run. It held while no copy moved, which after a loss is hardly ever.
- Our first mend located a whole batch again if one of its files had moved. A moved file is mostly of a large source, so one run still took 21 ms, and one with the present code 12. The runs above vary as much.

## Not built

| option | why not |
| --- | --- |
| Move the small stages off the leader. | They had 108 samples. On a worker each costs a round trip and synced files, a dozen times a round, and one machine cannot show which is less. On 270 machines [the leader was quicker](no-machine-holds-a-round-up.md). |
| Encode answers outside the state's lock. | A query may answer with a view of the state. The large answers were the audits'. |
| Digests for parts of a node's copies | The leader would still walk all of them to list one part. |
| Tell a worker only of the runs that may use it. | A worker drops the partitions of a run that it no longer hears of, and a run's workers can change. So every answer still has all runs, and only its time differs. |

## What is left

- Small loads are counted and confirmed on the leader: 162 samples at 50 changes a second.
- One snapshot of the state took 114 samples, on a thread of its own.
- A job still walks its whole analysis to sum its bytes (28 samples), and a publication passes over the batches a few times.
- The second leader's compilers had worked for 154 s by then, which no Java sample shows. A leader of one core shares it with them, with the collector and with the kernel's packets. A large cluster's voters should have several cores.
