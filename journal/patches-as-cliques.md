# A worker takes the tiles among a set of sub-blocks

## Problem

`heavy_copies` should stay under 2.5 times its bound. On 121 real machines it was 2.6 to 2.8, from a plan of 2.25. The rest came from
tasks that moved: each brings about four sub-blocks to its new worker, and about one task a worker moves.

The plan was as good as squares of tiles can be. A square of t tiles needs 2√t sub-blocks, where the bound, a triangle, needs √(2t). Two classes of cost
make two squares of half the size, which doubles the bound in all. Gathering adds 0.25.

## Options

| option | verdict |
| --- | --- |
| Move fewer tasks | It trades the job's time for a figure that costs 6 MB of a worker's 345. |
| A thief prefers tasks whose sub-blocks it has | Only two or three of 1,000 workers could ever qualify. Not built. |
| Uneven mixes of the two classes | 30 to 70 gains 2%. Not built. |
| An affine plane, whose lines are the patches | It needs equal patches, but workers differ in speed and in what they hold already. Not built. |
| Grow each patch greedily, by the sub-block that adds the most tiles | Chosen. The snake through bands of rows is last in 0683555. |

I had expected the greedy way to lose its gain on the last patches, when only scattered tiles are left. That depends on the ties.
These are the sub-blocks of all patches over the bound, for patches of 20 tiles, with the most that one patch needs:

| sub-blocks | snake | first and ties: most tiles left | first: most; ties: fewest | both: fewest |
| --- | --- | --- | --- | --- |
| 98 | 1.52 (13) | 1.31 (36) | 1.27 (19) | 1.26 (19) |
| 34 | 1.46 (12) | 1.43 (24) | 1.35 (17) | 1.31 (13) |
| 12 | 1.36 (9) | 1.49 (11) | 1.49 (10) | 1.49 (11) |

Using up a sub-block that is nearly done keeps the rest dense. A block of only three or four patches loses a little.

## Result

`PlannerComparison` gives 1.94 for the night on 1,000 workers, against 2.28, and 1.90 against 1.91 on ten. Balance and the number of tasks are the same.
