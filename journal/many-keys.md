# A record with very many keys takes its own path

This replaces the choice for the whole job in [keys-first.md](keys-first.md).

## Problem

A MARC record with 1,001 ISBNs loaded, and then failed every job. Raising the limit was not enough. With 100,000 keys:

- its entries would carry 80 GB of earlier keys;
- if the list is also compared, they would carry 140 GB of bodies;
- `KeyMaker` sorted by insertion, and `explain` found each key's values by hashing all the others;
- the keys stage would give up, and send all 900 million records through probes, reading the input three times.

## Options

| option | verdict |
| --- | --- |
| Skip such a record, with a warning | Loses pairs. |
| Send the wide records' key sets to every worker | Fine for one record, and impossible when all records have 50 keys. It would be a second mechanism. |
| Probes for wide records only, with the whole exchange read twice | The job is slow again. |
| Probes in the same buckets as the entries; the count puts only their blocks aside | Built. |

The hard part was a block with both kinds of member. A wide record must know which of its earlier keys to bring, and the others
have no record numbers. We first meant to name them by a hash of their ids, but a collision would lose a pair without a trace.
They need no name: each brings all its earlier keys anyway, so the answer lists those, and the wide record brings the ones that it has.
Half a key is enough there, as a collision only adds a needless key.

Blocks of over 64 get no list of members, so their keys are always carried along. A set record with 1,001 ISBNs that 100 libraries
hold would still have sent 800 MB. So the answer has a digest of the member set, and a record stays away from a set that it has met.

## Limits that remain

A wide record went whole to every block in which it had a partner. So 4 records of 100,000 compared keys with 5,000 partners
were unfinished after 35 s. One copy for each shard would have needed references between entries, and blocks that are merged to decode it once.
But such a list is nearly always the one that the keys come from. All members of a block have the key's value in it, and if equal values reach
the first level that tests the list, no other element matters. So the record brings only that one, to big blocks too (`SettledLists`).
That job now takes 1.6 to 3.4 s.

It still goes whole if its list is tested first by `within` or by tokens, or if its bulk is in another field.

A check by someone else found that 100 records which share 90% of 5,000 keys moved over 7 GiB: their blocks had over 64 members and all differed.
A block now lists its wide members whenever that is shorter than the keys they would carry. So the cost for each key is the lesser of
its members and its record's keys, which is still large if both are in the thousands. That job takes 2.7 s.

Such jobs can be cancelled. Four were tried on three nodes: a wide list tested by `within`, one tested by tokens, a megabyte in another field, and 2,000 records with 2,000 of 3,000 keys.
Each was still computing after 10 s. Three seconds after `cancel`, the nodes together took a fifth of a core.

## In detail, as of release 0.6.0

### Many keys a record

Beyond 16 keys, the earlier keys outweigh all else. A few such records still go the usual way. The others are *wide*, and
only they and their blocks take two more stages:

| stage | does |
| --- | --- |
| keys | Sends each key of a wide record bare, as a *probe* |
| count | Puts blocks with probes aside, and tells their wide members whom they meet there |
| late-entries | Sends each wide record to the blocks in which it may meet someone new, with only the earlier keys and list elements that matter there |
| late-count | Counts the blocks that were put aside |
