# Compaction and undo

## The problem

Each batch is at least two files in three copies, and an entry in every voter's heap. With 4,000
sources that each send 3 changed records a night, 17 nights took the files from 24,000 to 434,000, the
disk from 300 MB to 2.1 GB and the leader's live heap from 117 to 377 MB. Nothing ever merged batches.

Three things make this harder than merging files:

- Each source's latest batch must stay undoable, so it cannot be merged. 4,000 latest batches are
  themselves 24,000 copies, each in a disk block of its own.
- A kept job pins its snapshot, so files that compaction replaces stay on the disk beside the new ones.
- A batch without a source may hold any source's ids, so the order between sources matters.

## Options

Only the last was built. The figures for the others are arithmetic, for the night above.

| design | why not, or why |
| --- | --- |
| merge all of a source's older batches each night, into files of its own | Twice the first night's files at best, and each kept job pins 48,000 copies instead of 24,000: worse than no compaction. It also rewrites every record every night. |
| merge across sources into large batches | Fewest files and the fastest jobs. But `--replace`, `undo` and a source's live count all become scans of shared batches, and every batch overlaps every other, which settles three times as slowly (settling-replaced-rows.md). |
| keep tiny batches inside the replicated log | No files for 3 records, but no help at 30, and records would live in every voter's heap. |
| forward a packed file's old name inside the store | Invisible to readers, but the table of names, which is the heap, would not shrink. |
| merge within a source in tiers, and pack small files across sources | Chosen. Merging bounds the entries, packing bounds the files, and every rule about sources stays as it was. |

## Merges

A batch is merged with the later ones when it is at most 4 times their size, counting 32 extra rows
for each batch. So a source has a logarithmic number of batches, and a dump is rewritten once its
changes reach a quarter of it. Without the 32 rows, 3-row batches would form tiers of their own.

A merge is the settling that a job does, followed by a copy of the live rows with all their columns. Live
rows share no id, so a large merge is cut into batches of a million rows that need no common index.
Deletions are carried along only if an earlier batch could hold the id.

The merged batch stands where its last input stood. That moves entries past batches in between, which
matters when batches with and without a source alternate. Stopping at every such batch would never
merge anything there. So the merge drops the entries that those batches override, and stops only at
batches that an undo could remove or bring back. A whole holding is never moved past one, since it
would end that batch's records. In such mixed data sets deletions are carried for good, at 20 bytes each.

## Packs

A segment or an index file under 64 KiB is copied, byte for byte, into a pack. That changes no
snapshot's content, so it also applies to the snapshots of kept jobs, and their tiny files go too.

Readers hold file names, though. The first design kept the old files until every reader from before the
move had gone. A pin that is never released would then keep a new pack after every repacking. Instead a
batch is simply not moved while a snapshot with it is in use: by a running job, a reader's hold, or any
pin that is not a job's. A node's cached snapshot is checked against the count of compactions.

A file counts as loose until it has 64 KiB or 128 parts in use. With the size alone, a task that packs
256 tiny batches writes a loose file, and compaction never comes to rest.

A source's first batch and its replacements are not packed. They are often replaced the next night,
which frees their own files without any copying.

## Running beside everything else

A compaction is a run, so it inherits retries, leader changes and the three copies. It pins nothing: if
a drop frees one of its files, the leader forgets it and plans again. One log entry applies the result,
and skips any merge whose inputs a replacement has removed meanwhile.

It waits for a pause of 3 s, and gives way to a job that starts, so that it costs a night no time and
does not tilt a job's balance. A cluster that never pauses would never compact, so a plan that saves
as many batches as there are sources runs regardless.

## Undo

A replacement used to free the batches that it replaced. Now they stay, hidden, until the source's next
batch. A log entry of an earlier format must still free them: a voter that replays it would otherwise list
files that the disks deleted long ago. So a replacement from before format 4 cannot be undone, and says so.

An undo's refusal is stored under its key like a success. Otherwise a late copy of a refused undo, sent
without a position, could take back the next night's batch.

## What else grew

| what | now |
| --- | --- |
| ids of ended runs | One number for each kind of run. An id up to it that is not open is closed. |
| the latest change to each data set, dropped ones too | The last 50,000 marks, and one for all older ones |
| receipts, keys, and ids of ended uploads | Already the last 50,000, which 4,000 sources reach in 13 nights |

## Measured

The current figures are in docs/benchmarks.md. All runs shared their machine, at a load of up to 170.

The first version met the target for files, disk and heap, but not clearly for time. A warm job took 0.7 to 1.1 s on the
first night and 1.8 to 2.8 s on nights 5 to 15. A source then has three batches, and a job read each one's index,
segment and dead rows with a call of its own. Now a task fetches a pack, or a file of dead rows, once if it needs many
pieces of it, and packs are in the order of the sources. Warm jobs then took 0.8 to 1.5 s on four of five
measured nights, and up to 2.6 s on one. The two changes were not measured apart. One compaction of a night took 0.8 s.

A wrong guess: that kept jobs would cost only their 3 new rows a source. Each also pins that night's merged
changes, and sometimes a merged dump. At 400 sources that was 4.8 MiB a job. The 2,400 small copies of a night take
9.4 MiB without compaction, by arithmetic.

Nights with no pause between them peak at 3.2 times the first night's files. Compaction then waits until it is overdue, and the
store takes a while to delete. That peak does not grow.

`cluster recover` from an old log now risks more: batches that were compacted after that log ends have lost their
files. Deleting later would only move the limit, so the command named the risk. [Checkpoints](checkpoints.md) have since removed it.

## Checks

`CompactionTest` plays random loads, replacements, undos, drops, jobs, readers and restarts between the
steps of compactions. It deletes garbage at once, and compares every snapshot with a map.
700 seeds passed once (`-Dseeds=700`).

Two runs of the fault harness, of 240 and 300 s and the second with power cuts, found no violation. They had 184 committed
jobs, 28 faults, 75 undos and 73 compactions.

## In detail, as of release 0.6.0

### Compaction

The cluster compacts data sets by itself. That changes no record, no result and no `undo`.

| step | what it does |
| --- | --- |
| merge | Joins a source's batches, or the batches without a source, and leaves out replaced and deleted rows. A batch is merged with the later batches once those reach a quarter of its size. Batches with separate ranges of ids, such as the parts of one dump, count as one batch, and are joined only while they average under about 16,000 rows. The latest batch stays apart, for `undo`. |
| pack | Copies files under 64 KiB into shared files. That starts when there are at least eight small files, and at least one for every 16 larger files. Batches that only committed jobs keep are packed too, while nobody reads those jobs. |
| index | Once after an upgrade, writes a new id index for each batch that a release before 0.5.0 loaded. The new index tells apart ids that were crafted to have one hash. Jobs that began earlier keep the old index. |

Compaction starts after 3 to 6 seconds without loads and jobs, and gives way to a job once. The second try waits for a pause twice as long,
and then runs to its end. On a cluster that never pauses, compaction runs beside other work once it can save about one batch for each source.
Compaction needs free space for the batches that it merges. After a failure, the leader logs the cause and tries again in five minutes.

`jobs --all` shows a running compaction, and `datasets NAME` marks merged batches. A merged batch has the number and the time of the last batch in it.
[Benchmarks](../docs/benchmarks.md#many-nights) shows the store's size over 100 nights.

Releases before 0.5.0 stored only the hash of a deleted id, so such a deletion also covers an id that was [crafted to have that hash](../README.md#known-issues).
