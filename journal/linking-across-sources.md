# Linking across sources

**Problem.** Someone who links 100 new records with 99,900 known ones wants 10 million pairs of a block, not 5 billion. Dropping the others at the end would save no work,
and the counts, the coverage check and the balance would describe pairs that the user never sees.

## Where to leave the pairs out

| option | verdict |
| --- | --- |
| A key for each pair of sources | Not built. With 4,000 sources, a record would have 4,000 times as many keys. |
| Send the source along as a real first key | Not built. Entries, kept records, wide records and stored sub-blocks would all change, and a stored number would be wrong once a source is added. |
| Add the source to a member's earlier keys where those are read | Chosen |

A block already leaves out the pairs that share an earlier key, and everything that counts or scores goes through that rule. Every member carries its id, and the id tells the source.
So two places add the key: `BlockCounter` for small blocks, and `Members.withSources` for big ones. The scorers, the planner and the result files are unchanged.
A job without the link only tests that its list of sources is empty.

## What a record's source is

The text before the first colon would be the simplest answer, but then ids such as `urn:1` and `urn:2`, loaded without a source, would never pair. The batch's source, which `one_per_source` uses,
does not travel with a member. We take the prefix if the snapshot has a source of that name, as dumps, merged records and training do. The price: a new source named `urn` changes records whose content is the same.
A later job therefore runs in full if a source came or went, and a batch without a source may have ids in its range.

## Balance

The matrix counts a block's members by their sets of earlier keys, up to 16 sets. Sources would overflow that, so these jobs always count their tiles in tasks. But sub-blocks are cut before that count, from an upper bound.
With one dominant source, "all pairs" is thousands of times too high, and too few tiles have any pair. Each cell of the matrix now carries a Boyer-Moore majority vote: two numbers, which add up over parts.

| 30,000 records of one source, and | workers | max/mean without the vote | with it |
| --- | --- | --- | --- |
| 30 sources of 2 records | 100 | 1.76 | under 1.07 |

We had expected the vote to matter on any cluster. The first test, with 12 and 40 workers, passed without it: the tiles with pairs number about the root of 32 times the workers. So the test now has 100 workers.

A later night on five nodes then showed the same fault again: 1,000 new records of the large source had 100,000 pairs, all on one worker. The matrix of a change round lacks the stored members, so no vote can help.
The round now scales its bound by the share of the blocks' pairs that the parent had, and cuts the changed members finer, up to four sub-blocks for each worker.

## Entities

The entity rules assumed that two records with a common key are a stored pair. The first version (7d9cba85) treated a linked result like one of an earlier release, for which only the files tell the pairs.
That was right and took five lines. But with `apart_below`, which every trained job has, it sent all stored pairs of a component to its owner, and lost the quick way for sparse components. We did not time it.
Now a record goes to its owner with the number of its source. A dense component of over 1,000 records still has its pairs within a source scored for `apart_below`, as the result lacks them.

## Figures

Full jobs in one process on four cores of a busy machine, with one level of `levenshtein: 2`. The figures are processor seconds of three runs in turn, after one to warm up.

| records | pairs | without the link | pairs | with it |
| --- | --- | --- | --- | --- |
| One block, 99,900 and 100 | 5.0 billion | 4.2, 3.5, 3.0 | 10 million | 1.0, 1.1, 1.0 |
| One block, 2 sources of 50,000 | 5.0 billion | 2.9, 2.8, 2.9 | 2.5 billion | 1.9, 2.1, 2.1 |
| One block, 200 sources of 500 | 5.0 billion | 3.2, 2.3, 3.4 | 4.975 billion | 5.9, 5.5, 5.4 |
| A million in small blocks, 4 sources | 1.7 million | 3.0, 2.3, 1.6 | 1.25 million | 1.7, 1.5, 2.0 |

Members are grouped by a source only if it has over a sixteenth of a run. With 200 sources, every row of a tile skips other places, so the link costs time there and saves almost no pair.

## The batch's source, considered again

A record `lib1:1` that was loaded without a source could be said to have none. We kept the rule by id, because the data set treats that record as `lib1`'s everywhere else:
the source's dump replaces or removes it, and `records --source` lists it. A rule by batch would need the source in every member and stored sub-block,
and a later job would have to see a change in a record whose content is the same. Refusing such a job would stop a night because someone had loaded a corrected export.
