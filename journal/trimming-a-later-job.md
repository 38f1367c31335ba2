# Trimming a later job, and when to fold or give way

All figures are from four cores of a busy machine, where equal runs differ by up to a quarter, unless the text says otherwise.

## The problem

After 0.1% changed, a MARC job cost 9 to 11% of a full one, against an aim of 5%. That aim is still missed.
Seven kept jobs took just over three full ones, and a later job could cost more than a full one.

## Where the time goes

On 1.8 million MARC records, five nodes took 156 processor seconds for the first job, and 18.8, 16.0 and 15.6 for three later ones.
The last had 8.8 s of tasks, 2.4 of calls and 2.0 of compiling. The last column is from two nodes of the whole night on 210 machines, whose profiles include the night's entities and publication.

| sampled seconds | five nodes, 1.8 million | two nodes of the whole night |
| --- | --- | --- |
| Thin tiles | 3.2 | 0.3 |
| The keys stage: probing, decoding, and normalizing partners | 1.7 | 3.2 |
| The diff's decoding and probing | 0.7 | 1.5 |
| Checking the mask | 0.5 | 0.7 |
| Scoring small blocks | 0.4 | 0.8 |

So giants matter only at small scales. The whole night meets [the design's limit](roofline-of-a-later-night.md): it decompresses nearly every segment, and normalizes each partner.
Its later job took 47.7 s of wall time, and its first 234, both before the changes below.

## Five trials

Commit 177868b0, since reverted, has each behind a switch. The same night ran twice with each. One thread had 630,000 records, and the cluster 1.8 million. The cluster was still compiling in its first turn.

| change | thin tiles on one thread, seconds | the cluster's job |
| --- | --- | --- |
| None | 1.47, 1.12 | 18.4, 14.7 |
| Index a giant's field only when a changed row needs it | 1.08, 1.18 | 17.3, 14.5 |
| Use a tile wherever lists are packed | 1.51, 1.15 | 14.7, 17.4 |
| Use a tile for every sub-block of over 256 | 1.45, 1.40 | |
| Keep the changed rows prepared between tiles | 1.37, 1.31 | 16.7, 14.9 |
| Send partners whole, without sending their keys first | | 17.8, 12.2 |

I expected the lazy index to gain most. It is lost in the noise, probably because a giant's changed rows have the same fields as its others.

Only the last change was kept, and its evidence is those two runs. The filter has already left out the records that no block wants, so sending keys first saves few bytes and costs two stages with an exchange each.
With many changes the copies would outweigh the stages. So it applies up to one version in 200; that limit is an estimate.

## A later night in the warm-up

Each larger warm-up now changes one record in 150, and plays the later job and its entities. One new node ran 180,000 MARC records, once with that and once without.
Its first later job took 2.3 s instead of 2.6, with 0.4 s of compiling instead of 0.7. The second took 2.0 instead of 2.1. The node's start took 71 s instead of 63.
A local cluster with fewer than three cores a node plays no larger warm-up, and so gains nothing.

## When to fold

The disk peaks five nights after a fold, at two full jobs, all the old layers and five new ones. A job now folds when those layers would pass two thirds of its other files.
The table is for 450,000 generated records with 0.1% changed each night, without their deletions, in one process.

| rule | first fold | peak of seven kept jobs, in first jobs |
| --- | --- | --- |
| 30 layers | night 30 | 3.01 |
| Also by bytes | night 22 | 2.76 |

The price is a third more full jobs at this scale. At 1.8 million MARC records a layer is 1% of the kept bytes, so the rule would not fire there.
No rule can meet the aim at 1% on that small set: with fewer than six layers between folds, seven jobs can span three full ones. I estimate 3.2 there.

The cause stays: a layer lists all ids of each block that it touches. Reading 30 layers was not made cheaper.

A layer also named all earlier rank lists of a block again. It now names its own, and the sub-block from which the earlier layer's lists follow (`result/RunChains`).
My first version saved nothing, as the sub-blocks of the versions that went shifted the numbers. A manifest now leaves those out. Its list of tiles still has four numbers for each earlier night's sub-block.

## When to give way

Seconds of one thread, on 400,000 invented records of five fields. Each cell has the later job, and after the semicolon the full job that followed it.

| changed | before | after |
| --- | --- | --- |
| A fifth of a giant of 30,000 | 1.51, 1.11; 1.42 | 1.44, 1.05; 1.45 |
| Three tenths | 1.26, 1.51; 1.32 | 1.47, 1.53; 1.39 |
| Two fifths | 1.64, 1.61; 1.05. Again: 1.40, 1.39; 1.31 | 1.80, 1.62; 1.73 |
| Three fifths, and 96%; the round gave way | 1.75 and 1.50; 1.30 | |
| 5% in blocks of 50 | 1.12, 1.08; 1.15 | 1.48, 1.32; 1.46 |
| 9.5% in blocks of 50 | 2.13; 1.42. Again: 1.62, 1.63; 1.36 | It gave way: 1.76, 2.01; 1.72 |
| 9.5% in blocks of 20, and of 300 | 0.92; 1.21, and 2.02; 2.10 | |

The machine was busier for the last column. Two things changed:

- A round's pairs in a giant cost up to 1.7 times a full job's, and its unchanged members were not ranked. They now are, from 256 pairs a member on. That also made the layer a fifth smaller.
- Blocks of 29 to 64 are tiles in a full job, but a round scores them pair by pair. A full job now stores their totals, and a round forecasts from those before it starts. The diff is spent by then, so such a night still costs a little more than a full job.

A round that stays although 96% of a giant has changed need not be wrong: a small giant's pairs cost less than normalizing all other records. I tried only the giant above, where the round gave way.
Charging the round for each member of a touched block failed. A record in many big blocks counted once for each, and two changes made a full job.
