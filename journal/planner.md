# Patches of tiles in two cost classes

## Problem

Five blocks hold 60% of the night's pairs. The plan must give every worker the same comparisons
(the promise), the same time (the night ends with the slowest), and few copies of records. A pair in
a distinct block costs about ten times one in a repetitive block, so these pull apart.

## Options, on the same matrices

`PlannerComparison` in the tests plans the night's big blocks with each method. Every other block
costs ten times as much a pair. "Overlapping" adds the giant that shares 90% of its members with
another. Copies count a record once for each worker that gets it. BlockSplit has 1,000 input
partitions (40 at 10 workers); on sorted input a block lies in one or two. BlockSplit and PairRange
plan by block size, as published. The engine's figures include the worker that counts the block.

| workers | input | planner | max/mean pairs | max/mean time | copies/bound | heavy tasks |
| --- | --- | --- | --- | --- | --- | --- |
| 1000 | shuffled | hash by key | 123.65 | 212.60 | 0.19 | 209 |
| 1000 | shuffled | BlockSplit | 1.00 | 1.62 | 96.49 | 18,518,672 |
| 1000 | shuffled | PairRange | 1.00 | 1.71 | 5.95 | 1,206 |
| 1000 | shuffled | patches, one cost class | 1.01 | 1.73 | 1.63 | 38,395 |
| 1000 | shuffled | patches, two cost classes | 1.01 | 1.02 | 2.28 | 38,477 |
| 1000 | sorted | hash by key | 123.65 | 212.60 | 0.19 | 209 |
| 1000 | sorted | BlockSplit | 122.76 | 211.08 | 0.22 | 219 |
| 1000 | sorted | PairRange | 1.00 | 1.71 | 5.95 | 1,206 |
| 1000 | sorted | patches, one cost class | 1.01 | 1.73 | 1.63 | 38,395 |
| 1000 | sorted | patches, two cost classes | 1.01 | 1.02 | 2.28 | 38,477 |
| 1000 | overlapping | hash by key | 120.89 | 197.46 | 0.20 | 208 |
| 1000 | overlapping | BlockSplit | 1.10 | 1.75 | 101.62 | 18,018,172 |
| 1000 | overlapping | PairRange | 1.10 | 1.79 | 6.06 | 1,205 |
| 1000 | overlapping | patches, one cost class | 1.01 | 1.65 | 1.63 | 39,125 |
| 1000 | overlapping | patches, two cost classes | 1.01 | 1.02 | 2.28 | 39,200 |
| 10 | overlapping | hash by key | 1.83 | 2.82 | 0.96 | 31 |
| 10 | overlapping | BlockSplit | 1.09 | 1.50 | 4.49 | 4,945 |
| 10 | overlapping | PairRange | 1.10 | 1.79 | 1.28 | 40 |
| 10 | overlapping | patches, one cost class | 1.01 | 1.63 | 1.48 | 354 |
| 10 | overlapping | patches, two cost classes | 1.01 | 1.02 | 1.93 | 357 |

## Choice

Sub-blocks are cut by rank, so sorted input changes nothing. Blocks go largest first to the least
loaded worker, which takes adjacent tiles up to its share. Tiles are ordered in bands as high as a
square of one share, which keeps a worker's patch square.

With one cost class the plan copies least, 1.63 times the bound, but the unlucky workers need 1.7
times the mean time. Moving work at run time cannot mend that: the workers with cheap patches would
have to go far past 1.25 times the mean comparisons. With two classes each worker has two half-size
patches. That costs √2 times the copies and evens out time. Three classes would cost √3 and pass the
limit of 2.5.

Costs come from a formula over the data (`Scorer.cost`), not from timing a sample. A sample timed on
a cold JVM can be off a hundredfold, and a formula keeps the plan a pure function of the snapshot.

## Details that matter

- Sub-blocks hold at most 4,096 records. With the starting design's 6,382, a half-share is eight
  tiles, and partly used columns would add about 12% to the copies (estimated, not run).
- A block that fits its counting worker's share stays there, which costs no copy at all.
- Blocks of up to 64 records are never split. A job of a few thousand pairs can therefore be uneven.
  A first version of the property test assumed that copies never fall below the bound, and such jobs
  showed that the bound holds only for balanced plans.
