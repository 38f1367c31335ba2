# Checking the mask at the commit

## The problem

A later job takes pairs out twice: the change round subtracts them from the histogram, and the [mask](masks-by-id.md) hides them in the files. Only `verify` compared the two.
A mask that missed a file would have committed a result whose pairs disagree with its count, and passed the fault on to 29 more nights.

## Options

Times are seconds of one thread on a busy machine, with 0.1% changed. A full job takes about 100 s for the 9 million records of five fields, and 190 s for the 2.7 million MARC records.

| design | five fields | MARC |
| --- | --- | --- |
| Compare checksums of the ids that the round and the mask were given | next to nothing | |
| Visit every pair of the small blocks; count a rectangle by multiplying, unless another key owns some of its places | 1.5 to 1.7 | 0.7 to 1.0 |
| The same, but in small blocks list the masked places and decode only the runs of skipped ones (chosen) | 1.1 to 1.3 | 0.7 to 0.8 |

The first was not built. It proves that both sides heard of the same ids, which was checked already, and not that a reader finds them: a wrong bucket or a wrong span of a file would pass.
The chosen check opens each file as any reader does, and counts what is left. It needs only the new mask, so it checks the older nights' masks again too.

Two thirds of its time go to decoding ids and looking them up. That part grows with the layers, each of which lists the ids of its giants again.
The check adds about 1.2% of a full job to a night with five fields, and 0.4% with MARC. It replaces the plain reading of the same files for damage.

## Why the pairs that went are still scored

Their outcomes are in the files, so the round could read them instead. But a masked column crosses every row of its page, and nearly every page has one.
Decoding every page is what new weights do, at 7.6% of a full MARC job. Scoring the tiles of the versions that went takes 1% of a MARC night's samples and 4.5% with five fields, or 0.1% and 0.4% of a full job.
It is so cheap because the partners are indexed for the versions that came anyway. It also keeps the two sides of the check independent.

## A wrong guess

The first test of a mask that takes too much added one id under another record's keys, and the check stayed silent. The id lay in buckets that its own files did not read, or had gone already; either way it took no pair.
The test now masks an unchanged member of the giant under its own keys.
