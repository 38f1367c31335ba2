# Rounds on a large cluster

## The problem

Rounds were built and measured on five nodes. On 900 million records and 210 nodes, the tables have about 30,000 pieces, the data set has 4,000 sources, nearly no piece is local, and a call costs milliseconds.
That run is dear, so we read the whole path of a round with those sizes in mind. **The sizes in the next table are arithmetic, and not measured.** Each test counts the effect on a small input.

## What grew

| what | at that size | now | test |
| --- | --- | --- | --- |
| Tasks carried their tables' lists of pieces, and the diff one copy for each changed source. | 30 copies of 5 MB a round | A task names its parent's analysis, and the node keeps its base decoded (`StoredTables`). | `RoundCostsTest`: the tasks' bytes stay within 10% at ten times the records. |
| A look-up read 16 pieces at a time, layer after layer, and each index block and page by a call of its own. | 13,000 calls for 200 changes | The holders look the rows up, with one call each for all layers (`HolderProbes`). | `TableCostsTest`: 600 keys in over 300 pieces take one round of calls. |
| The diff looked each source's ids up apart, and read each new batch in turn. | 30 times five calls in a row | Sources share their look-ups, and new batches come side by side (`FetchedParts`). | `FetchedPartsTest` |
| To show a published record, each node fetched all batches, once for each publication. | Over 10 MB, encoded under the leader's lock, for each node and round | It asks for the batches around its ids (`PublishedBatches`). | |
| The publication encoded and decoded the last one's batches, and every run looked up the holders of all. | 20,000 batches, five times a round | The leader keeps them until a copy moves (`LocatedBatches`). | |
| From 200 nodes on, workers called through gateways, which pause between bundles. | 30 to 60 ms for each of about 30 stages | The first workers, which small runs use, call directly. | `GatewaySelectorTest` |
| A small load probed each id in every part of its source between its least and its greatest id. | 700 reads on the leader, for the largest source | It meets only the parts that may have one of its ids. | `SmallLoadsTest` |
| A round that touched four giants took 112 workers, and each thread left two files. | 450 files a round | Threads grow with the root of the work, up to 100 ms each: 28 workers. Small blocks get few shards if tiles have nearly all pairs. | `DemandTest` |
| A fold counted all pairs of the result whenever it rewrote `gone`. | After 44,000 edits, and then at every quarter more | Only once 3% of the records have gone | |
| Each look-up task listed the members of the giants that cover its keys. | 400,000 rows a giant, worker and round | A node keeps each layer's list. | |
| The compactor planned over all batches every three seconds. | 70,000 parts | It plans after one change for 128 batches. | |

We had suspected the job file too. The lane's parsing was cached already, and only the check against the data set's fields was not.

## What we left as it was

**A round takes the first workers, and not the holders of its giants.** A giant's 100 sub-blocks lie all over the cluster. Its holders would be 200 nodes with cold code, each with a file to sync, and the slowest would end the stage.
The first few dozen stay warm, and can keep all five giants prepared. A sub-block that does not fit its keeper's share now goes to a second or third fixed choice, and no longer to whoever has least.
Slow workers [have since lost their places](no-machine-holds-a-round-up.md) among the first.

## Overlapping rounds

With a job of J and entities and a publication of P, a change waits up to 2 (J + P) in a plain loop. [We had judged](standing-orders.md#overlapping-rounds) by the mean, but the target is the slowest 1%.
The lane now starts the next job P - J after a publication begins, going by the last round (`HeadStart`). The longest wait is then J + P + max(J, P), and a round ends every max(J, P).
A publication keeps the one later job that builds on its own. A new leader publishes the latest job, as before. [A pipeline](a-pipeline-of-rounds.md) has since replaced `HeadStart`.

## Upkeep held rounds up

In one local day, a job's first task waited 2.8 s in the leader's process, and then computed for 49 ms. Its keys stage took 1.8 s for 0.9 s of work. A run that rebuilt the word index held every place in the nodes' task memory, with tasks of 7 s.
Such a run counts as short by its planned cost, so it also took the slots that are kept for short runs. On 200 workers, anything under 100 s of work does.
Folds, archives and compactions of a followed data set are now never urgent, and together get half of each worker's threads (`RunSchedule.giveWay`). A background full job is not held back so.

## A new leader

On 24 machines with 18 million records, the longest wait after the loss of the leader and another node was 17.5 s, of which the election took 3.2 s. The logs of that one run showed three causes of our own.

- The overlap had left a committed job and an unfinished later one, and the new leader waited for the later. It now publishes the committed one at once.
- The later job was played again with its old snapshot, so the loads that had waited for the election needed a second cold round. A job without logged steps is now dropped, and its successor starts 0.7 s later.
- That job found its own files lost, and began again with logged steps. Its drafts had gone to other nodes, as one of their named holders was unfit, and the log knows no holders before the commit. The fit ones now get a copy in any case.

The code of the leader is still cold: its first diff took 1.1 s for the usual 0.09. These changes have not been timed on many machines.
In one local day on 180,000 records, with the leader and another of five nodes killed, the longest wait was 4.9 s, and the audit passed.

`LaneTest` plays the logs that a leader can leave, and checks which job the next one drops, publishes and builds on. The pause of 0.7 s and the calls that carry this out have no test of their own.

## The files of tiles

A round that adds a member to a giant of 400,000 has a layer of over 1 MiB, in about 60 files. Only smaller layers were folded, so those stayed until the next full job. By arithmetic that is 70,000 files an hour, and the state would near its limit in under two days.

| option | why not |
| --- | --- |
| One task writes a round's tiles. | The round would lose its threads, and still leave a file. |
| A round joins its own files. | It adds a stage to the wait, and the files of tiles and ranks still grow with the rounds. |
| Count such a layer as small. | Small layers have no index, so every record's look-up would read all giants' tiles. |
| `FoldFlow` rewrites the shelves. | Rounds merge shelves meanwhile, so adopting its work needs a second way to name layers. |

We built none of those. A followed round now parts such a layer in two. The small blocks' files go the way that they went before. The tiles wait in the head with their index, and the fold that already runs beside a round joins them (`JoinFiles`), at 16 layers or 32 MiB.
Joined tiles stay apart from other pairs, ordered by block, and their index names only the blocks' keys (`TileParts`). So a record outside those blocks reads none of them, the mask is read only under those keys, and the rounds' rank lists are let go. Nightly jobs are few, and keep their exact index.

`RoundCostsTest` plays 160 rounds on a giant of 600, with layers small below 256 bytes. The job's files went from 37 to 267 before, and to 69 now. A round has only one task of tiles there. For the large cluster, with 2 MB a round, arithmetic gives about 700 files an hour. We have not timed the change.

## Measured

The code before this work and after it ran in turn, three times each, on a VM of 32 AMD EPYC cores. "After" includes the changes to entities and publications. Five nodes of six threads had 900,000 records, no readers, no warm-up, and debug logs. The days ran in this order, and every audit passed.

```sh
benchmarks/current.sh --scale 0.001 --threads 6 --memory 12g --warm 0 --samples 0 --quiet-within 2 --look-ups 0 --matches 0 \
  --dump-every 0 --seconds 15 --changes 200 day then --seconds 12 --changes 1000 day then --seconds 14 --changes 50 --dump-every 14 day
```

| changes a second | slowest 1% before, s | after | median before, s | after | processor seconds before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 200, on cold nodes | 8.4, 6.6, 6.8 | 2.1, 1.8, 1.9 | 5.5, 4.2, 4.6 | 0.9, 0.8, 0.8 | 160, 157, 157 | 180, 175, 178 |
| 1,000 | 16.8, 12.3, 13.4 | 3.0, 1.7, 2.2 | 13.6, 7.9, 10.0 | 1.9, 1.3, 1.5 | 196, 180, 190 | 231, 249, 237 |
| 50, and a dump of 790 | 4.2, 3.2, 3.9 | 1.5, 1.5, 1.6 | 1.4, 0.9, 1.0 | 0.4, 0.3, 0.3 | 91, 86, 84 | 69, 64, 77 |

The busy days cost 13 to 25% more processor time, for about five times as many publications. The wait for quiet nodes was cut off after 2 s, so all costs may be too low. We did not run 2,000 changes a second, nine million records or a large dump.

### By stage

Five nodes of two threads shared six cores of an overloaded machine, whose host denied it up to a third of its time. They had 1.8 million records and wrote debug logs. Each figure is from one run of `benchmarks/current.sh`, so only the processor times say much.

| | before | with the job's changes | with the publication's too |
| --- | --- | --- | --- |
| processor seconds for a round of 5,000 changes, loads included | 69, 64 | 41, 36 | 36, 32 |
| `change-keys` in a day of 50 changes a second: ms a round that its tasks read; computed | 1,650; 783 | 159; 385 | 216; 484 |
| `change-look-up`, the same | 248; 78 | 13; 10 | 28; 13 |
| `diff-look-up` at 400 changes a second: ms that its tasks read | 2,217 | 3,407 | 400, with `FetchedParts` |

All three passed the audit against a full job.

What is left is flat. In the rounds of 5,000, fetching and normalizing partners has 11% of all samples, tiles 7%, the compilers 12%, and the collector with Zstandard 15%. No task is left whose removal would gain a sixth.

## What still stands in the way

- **A dump is still one round, which the small changes wait for.** To let them pass, a snapshot would have to leave out one source's later batches, and a second chain would have to catch up and take over. A position would then no longer tell what is published. Not built, but [comparing a dump](a-dump-by-its-changes.md) now costs by its changes.
- **Result files still grow with the bytes of new pairs,** by one for each 2 to 4 MiB of tiles, until the next full job. Small blocks' pairs of over 1 MiB in one round keep a file for each shard, and tiles of over 32 MiB keep all theirs.
- **The pairs of a giant's member cost more to look up once tiles are joined.** It reads all that later rounds have added to its giant, and no longer one task's file of each round. Joining by sub-block would mend that, but sub-blocks are numbered anew in each round.
- The leader still walks the analysis to sum its bytes, and the list of batches a few times. We estimate 50 ms a round at that size.
- The entities of a round still list all overrides, though no longer by sorting them.
- A node's warm-up plays a later job and its entities, but no publication, and none of the leader's own code.
