# The next night

Catalogues change by 0.01% to 1% a day, and yet a night without any change cost as much as the first.
This entry is about the frame of a job that builds on another: what changed, which job is the parent, and what happens when anything goes wrong.
[Layers](layers.md) has the stored result.

## What changed

The log of loads cannot say it. A dump replaces records by equal ones, an undo brings dead rows back, and a compaction moves rows that nobody touched.
So two snapshots are compared, in steps that each leave less to the next:

1. Ranges of ids in which both sides have the same batches are equal. That takes no stage, so a night without loads reads no record.
2. In the other ranges, both sides are settled. A row that is live in the same stored segment on both sides is unchanged.
3. Every other live row sends a digest to the partition of its id. Equal digests cancel, and the places of the rest go back to their readers, which copy those rows into small segments.

Choices that were made by reasoning, and not by building both:

- **All 256 bits of SHA-256.** Ids use half of it. But one library writes both versions of a record, so a birthday search of 2^64 steps would hide a change.
- **Partitions by id, not by digest.** Only then can a changed record count once in `changed_records`.
- **Digests travel, not rows.** Sending rows would need no hash, but a rewritten source would cross the network whole.
  The price is a second decoding of the segment. So where few rows are in question, the first task keeps them in a partition of its own.
- **No map of what compaction moved.** A large batch is rewritten only once later batches have a quarter of its rows, so rewritten rows are a small multiple of the changes over time.
  A stored map from old rows to new ones would be a second source of truth. The night after a large merge is dearer for it, which was not measured.

The diff gives up as soon as the counts of live rows differ by too much, then if the segments' stored samples do, and at the latest before it stores anything.
In a profile of three jobs with 1% changes, one of them from dumps, the diff had 160 samples, the changed tiles 383 and the scan of unchanged records 310.

## The parent

The log entry that starts the job chooses the parent. If the receiving node chose it, a drop could come between, and the start would need retries of its own.
The replicated state cannot parse a job file, so the node sends two hashes: the *family*, of the job without its weights, and the *variant*, of the weights.
The family's hash is only for finding. The flow compares the two parsed jobs again.

A kept job has always pinned its snapshot, for `explain`. So the parent's records outlive the next load and compaction without a further pin.

## Falling back

The first plan was to catch a failed check inside the flow, and to log the fallback as a decision. That covers too little.
A task that fails four times fails the whole schedule, a commit waits for ever for a file without a live holder, and a rewind forgets decisions.
So a flow now names a fallback. On any lasting failure, one log entry takes back all steps and stores the reason, and the run plays the fallback.

A fallback gives the right answer, and so would hide a bug. The seeded histories therefore require a parent, and the fault harness counts any fallback as a violation, unless a file's copies were out of reach.

A commit only asks holders whether they have a file. Damage to all copies of an inherited file would then pass to up to 30 results, and the obvious remedy, running the job again, would not help.
So each job reads one copy of every inherited file through. A job without changes does that and little else, and cost 1.3% to 2.9% of a full one.

The design asked for a third check: that the masks newly take as many pairs as the old versions had. Masks go by id and read no result file, so they have no such count. `verify` makes that check.

## Metadata

Each job used to list every inherited file by name, in its commit and in the state. A commit now names the parent and the exceptions, and the state stores each name once, grouped by its keepers.
With 2,000 inherited files, a commit takes under 500 bytes, and each further job adds under 1,000 bytes to the state.

Over 365 nights of 0.1% on 12,000 records, 12 jobs ran in full, no file was older than 30 layers, and seven kept results stayed under three full ones.
That bound failed on 2,000 and 6,000 records, whose results take 16 and 64 KB: a layer costs about 1 KB and a job's manifest, mask and analysis 5 KB, however few the changes.
Very small segments are also packed again every few nights, and then get new key hashes.

The bound is also missed, narrowly, on the generated night at scale 0.0005, which has 450,000 records. The table gives the files of seven kept jobs on five nodes, as a multiple of the first job's 18.9 MB.

| changed each night | a layer adds to the result's 11 MB | before the fold | at the fold | last night measured, still rising |
| --- | --- | --- | --- | --- |
| 0.1% | 0.5 MB | 1.95 | 2.96, in night 30 | 3.01, in night 33 |
| 1% | 1.2 MB | 2.00 | 3.07, in night 11 | 3.12, in night 13 |

The peak comes five nights after the fold, at an estimated 3.1 and 3.5. A limit on the layers' bytes would have to fold about every sixth night at 1%, and so nearly double the full jobs. It was not built.

Five real nodes then played 365 nights of dumps, deltas and deletions on 10,000 records, with entities and seven kept jobs. The jobs of 14 nights took 8 to 31 s, as the machine's other load varied, without a trend.
The batches took 0.57 MB at first and 0.71 MB at last, and no job's file was older than the oldest kept job's full ancestor. The checkpoint grew from 24 to 80 KB, probably by the remembered request keys, which have a limit.
After the jobs and the data set were dropped, no file was left.

## Costs

`benchmarks/next-night.py` on five nodes of one thread, which shared four cores of a crowded machine with builds and tests. Figures are processor seconds, with the share of the first night.
Idle nodes use about 0.3 cores, which is charged too, and weighs most on the short jobs.

| job | 4.5 million generated records | 450,000 MARC records | targets |
| --- | --- | --- | --- |
| First night | 38.7; 35.6 | 42.9; 38.3 | |
| Nothing changed | 0.5; 0.5 (1.4%) | 1.2; 0.5 (2.9%; 1.3%) | 2% |
| New weights | 0.8; 0.7 (2%) | 5.9; 5.0 (13% to 14%) | 10% |
| 0.1% changed | 8.5; 7.9; 6.5 (17% to 22%) | 8.7; 7.6 (18% to 20%) | 10% and 5% |
| 1% changed | 11.1; 10.2; 12.7 (29% to 36%) | 12.5; 12.0 (31% to 33%) | 25% and 15% |

These are of the first working version. At these scales a job with changes has a fixed cost of about a sixth of a full job, and each percent of changes adds about a seventh.
The line meets a full job near 6%, so the limit is 5%. It goes by records and not by pairs, which is wrong by up to a factor of two if the changes are one whole giant block.

## Checks

500 seeded histories of seven jobs each equalled full jobs in their pairs, scores, histograms, warnings and entities. The later 250 found the entities from changes too.

Letting half of the fault harness's jobs build on others was not enough: only 1 of 42 jobs met a small change. A client that follows each small batch with a job raised that to 10 of 44.
A third run, with kills and pauses, had 7 of 29. No run had a violation or a fallback, but only five of those jobs overlapped a fault.
