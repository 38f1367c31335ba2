# The roofline of a later night

## The problem

With 0.1% changed, a job cost 10 to 13% of a full one, against aims of 5% for MARC and 10% for five fields. The aims are still missed. This entry says where the time goes, and what each change gained.

## Fixed and growing costs

These are shares of the samples of five nodes on a busy machine, in the third night of 0.1%, before the changes below.

| cost | grows with | five fields, 4.5 million | MARC, 1.35 million |
| --- | --- | --- | --- |
| The log, heartbeats, calls, synced copies of small files, and the idle nodes' scrubbing | the job's twenty stages and its wall time | 36% | 29% |
| Compiling | nothing | 12% | 11% |
| Decoding segments in the diff and in the scan | records | 18% | 9% |
| Finding dead rows | records | 5% | 1% |
| Thin tiles | members of big blocks, so the root of the scale | 10% | 29% |
| Normalizing, sending and scoring other partners | changes | 7% | 11% |
| Collecting garbage | all of these | 7% | 6% |

So two fifths or more were fixed at these scales, which I had not expected.

The limit of this design is one decompression of each segment, at 0.12 µs a record with five fields and 0.45 with MARC, and the partners' share of a full job.
That is about 1% of a full job for decompressing, and 1 to 1.5% for the partners at 0.1%. At 1%, normalizing and scoring MARC partners alone took 14 s beside a full job of about 190.

## What each change gained

Seconds of one thread for the stages concerned, at 0.1%, on a busy machine where equal runs differ by a fifth. Five fields have 9 million records, and MARC 2.7 million.

| change | stages | five fields | MARC |
| --- | --- | --- | --- |
| Skim a source's large index up to the next id of a small one | settling | 0.30 to 0.46, then 0.05 | 0.09, then under 0.03 |
| Take only the wanted rows out of a column, from a buffer that is used again | diff and keys | 4.5 to 5.0, then 3.6 | 5.6 to 6.1, then 4.6 |
| Share one decoding between the diff and the scan | the same | 3.6, then 2.5 to 2.8 | not timed; at most 1.2 less |
| [Check the mask](checking-the-mask.md) | new | 1.2 more | 0.7 more |

Taking rows out had [been tried](change-rounds.md#what-failed) and dropped, on totals that were too noisy to show it.

The shared decoding needs the filter before the diff, which the stored key hashes give. But a row that the diff must compare may prove unchanged, as when only a holding was edited, and its partners would be normalized in vain.
So the early filter serves the round only if four fifths of its rows did change. Otherwise it only chooses what to keep.

Not built:

- **Rows that can be read singly.** One row in 40 to 120 is wanted, so even pages of 64 rows would be touched 40 to 80% of the time. It takes another codec for every segment, to save under 1% of a full job.
- **Indexing the changed rows, and streaming the giant.** [Swapping the sides](change-rounds.md#thin-tiles) was slower. The cost is hashing each member's values and words, which streaming must do too.
  Packed lists took the thin MARC tiles from 5.0 to 5.4 s to about 4.5. Only storing the index would remove the rest, and the first job would pay for that.

## Where it stands

The quiet machine gave the following processor seconds at commit 1b7244ae, as shares of the first night's. They are one run, at a somewhat larger scale than before, with four clusters side by side instead of two.

| step | MARC: 3.6 million records | target | five fields: 10.8 million records | target |
| --- | --- | --- | --- | --- |
| the job, with nothing changed | 0.4% | 2% | 0.5% | 2% |
| the job, with 0.1% changed | **9 to 11%** | 5% | **10.2 to 12%** | 10% |
| the job, with 1% changed, at commit 4e01a7fb | **24 to 27%** | 15% | 23 to 24% | 25% |
| the job, with new weights alone | 7.7% | 10% | 0.9% | 10% |
| entities, with 0.1% changed | 24 to **28%** | 25% | 27 to 33% | 33% |
| whole dumps with 0.1% changed, from files to entities | 16% | 25% | 24% | 33% |
| the store's growth in that night | 0.3% | 5% | 0.5% | 5% |
| reading 30 layers, over a full result: all matches; 20 records' pairs | **2.7**; **1.8** | 1.5 | 1.5; **2.3** | 1.5 |

| µs a record | full job: before; after | 0.1% | 1% |
| --- | --- | --- | --- |
| MARC | 80; 53 | 8 to 10; 5.8 to 6.4 | 17 to 19; 13 to 14 |
| Five fields | 11.2; 11.7 | 1.2 to 1.5; 1.2 to 1.4 | 2.6 to 2.9; 2.7 to 2.8 |

The MARC nights got cheaper, in part by gains that they share with the full job, and so their shares did not fall. With five fields, the check took what the other changes saved.
A cluster still takes one and a half to two times what one warm thread takes for the same stages. For MARC, 4.3 of 21 s fell into the two late stages, whose tasks take 0.1 s; the compiler is the suspect.
Fewer stages, and a warm-up that includes a change round, are the next things to try.

## Fewer tasks, which gained too little

A later job of five fields has about 20 stages and 100 tasks. I guessed that the tasks' calls and synced files were a tenth of its cost.
Commit 04a8f190, since reverted, plans a small change round for one thread of each worker, and makes the diff's shortest task ten times as long. The round's keys, count and light stages then have 24 tasks instead of 47.

Two clusters of five nodes ran each job at the same moment, on the same four busy cores. The figures are processor seconds, with 0.1% changed.

| five fields | before | with fewer tasks |
| --- | --- | --- |
| 1.8 million records, four nights | 5.9, 6.8, 5.1, 5.1 | 5.1, 6.1, 5.1, 5.2 |
| 5.4 million, five nights | 7.5, 9.7, 8.4, 10.1, 12.1 | 8.2, 9.3, 8.1, 9.9, 11.8 |
| 5.4 million, the full job, whose code is the same | 46.8 | 49.7 |

That is 6% and 1%, where equal code differs by 6%. A first run seemed to gain half, but the clusters had drifted apart in time, and the machine had become quieter.
At 5.4 million, the tasks' threads have 47% of a later job, the calls' threads 20% and the compilers 9%. So even a job without any fixed cost would miss MARC's 5%, unless its tasks got cheaper too.
Fewer stages and fewer log entries were not built.

## A result with bins

A job with over 65,536 different scores counts them in bins, and each later job with a version that went [counts all its files again](new-weights.md).
The preset of 0.5.0 gets there once its weights have two decimal places. On 209,000 records with two giants and 1.6 billion pairs, 190 changes took 13.8 s of wall time, and the recount had 10.7 of them. The full job took 37.7.
To subtract bins instead, a job must know that the remaining scores are still too many for the next finer level, and the histogram does not keep that number.

## What a first job pays

Commit 13e8755e, since reverted, makes no key hashes and keeps no blocks. Two clusters ran at once on the same four busy cores, with 1.8 million records of five fields.
Three jobs took 40.6, 25.0 and 24.1 s with keeping, and 40.1, 27.5 and 23.3 without. So the difference is below the noise, which is itself above 3%.

Profiles bound it better. Making and saving the hashes has 0.4 to 0.5% of a first job's samples with five fields, and 0.1% with MARC. Writing the copies of all the job's files, of which the hashes are about a third or a quarter, has 1.6 to 2.8%.
That makes about 1.4% and 0.6%. On the quiet machine, the stage that stores the hashes had 1.3 to 1.7% of the five-field job.
