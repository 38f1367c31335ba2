# A tiny job could pass 1.25 times the mean

**Found by** a reading of the documents of release 0.4.0.

**How it showed.** Zipf blocks whose largest has 60 records, on five workers.

**Cause.** A block of up to 64 records, with up to 2,016 pairs, was never reported to the leader. So it was never split, nor a task of its own. A sub-block had at least 32 records.

**Fix.** The count reports every block with a 256th of its shard's pairs, whatever its size. An uneven plan then treats small blocks as it did large ones: it is made again with finer tasks,
and if that is not enough, a second round splits them. Sub-blocks shrink to one record where a worker would otherwise get under 16 tiles.

**What arithmetic allows.** Pairs are whole, so the busiest worker has at least the mean, rounded up. That passes 1.25 times the mean only below four pairs a worker.

**Tests.** `SkewTest.aTinyJobIsBalanced` was the known issue's. `aJobOfAnySizeIsAsBalancedAsWholePairsAllow` runs from one pair up, on 2 to 40 workers.

**Cost.** A tiny, uneven job reads its input a second time. A large job pays one comparison for each block that it counts. Its plan is the same, unless a second round has very few pairs.
