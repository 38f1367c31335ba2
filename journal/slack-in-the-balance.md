# Slack in the balance

## Problem

After factored tiles, the busiest worker had 1.14 to 1.19 times the mean comparisons on real records, and 1.21 in a new cluster's first job. `BalanceIT` reached 1.228. The promise is 1.25.

## Cause

I suspected the plan, since keys that go first tie more pairs to their shards. That was wrong: a job that ended at 1.163 had been planned at 1.013.

The rest came from [moving work](moving-work.md). A helper that seemed 1.35 times as fast could go up to 1.24. Speed is planned cost over time, and the estimate for a factored tile is good only to a factor of two.
A job of a few seconds also meets code that one node has compiled and another has not. When the same job took 239 seconds, those errors averaged out.

## Change

In 6b8eaeab, two workers count as equal unless one has over 5 s of work in the run. The wider limit is 1.18. The old 1.24 remains for failures, which the promise does not cover.

| `TileStage`, 1,000 workers, 6 seeds | seconds before | after | worst balance before | after |
| --- | --- | --- | --- | --- |
| Equal | 10.71 | 10.71 | 1.075 | 1.075 |
| Unequal | 10.79 | 10.85 | 1.210 | 1.179 |
| One in five at half speed | 12.23 | 12.23 | 1.156 | 1.156 |
| Unequal, with stalls | 11.74 | 11.59 | 1.210 | 1.179 |

So the slack costs at most 0.6% there. The two rules were not measured apart.

`BalanceIT` now gives 1.067 to 1.076. On five nodes that shared four cores, the real records had 1.11 to 1.20 before and 1.07 to 1.14 after, in three jobs each. Other jobs on those cores ended between 1.03 and 1.18.
Their nodes really differ in speed, and their jobs last over 5 s, so the wider limit still opens.
