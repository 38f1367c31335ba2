# Keys go first only when records have many

## Problem

An entry carries its record's earlier keys, so that a block can tell its own pairs. With 50 keys that is
26 KB a record: 320,000 records sent 8 GB. And for ordinary jobs the exchange is 40% of the night on
real machines, so any design with fewer bytes was worth a trial there too.

## Options for many keys

| design | bytes | verdict |
| --- | --- | --- |
| Shorter hashes for earlier keys | Half, and still quadratic | A collision would lose a pair without a trace. |
| One copy of a record for each shard, with all its keys | Half on five nodes | No gain once there are more shards than keys. |
| List the pairs of all blocks, and drop repeats | Linear in keys | Quadratic in a giant's size. |
| Send bare keys, and answer with the members of small blocks | Linear in keys and in pairs | Built. |

A record that knows its partners finds the first key that it shares with each. Its partner finds the same
key, so that one key is all that either has to bring to a later block. A record that has met everyone in
a block stays away. Counting and scoring did not change at all.

Blocks of over 64 get no list, so their keys are still carried along. A record with 50 keys, all in large
blocks, stays quadratic, but then has 1,600 candidate pairs to pay for it.

The choice cannot be made from the job file, and a sampling stage would slow every small job. So the
ordinary keys stage starts, and gives up after a few hundred records if they are too wide.

## Measured

Both designs are in commit 8542dee. Setting `KeyWork.EARLIER_KEYS_A_RECORD` to 0 sends every job the
second way. These are single runs, and only the `small` row is from a quiet machine.

| input | one exchange | keys first |
| --- | --- | --- |
| 320,000 records with 50 keys: bytes a worker sent; seconds until counted | 1,372 MB; 11.6 (at 688e9c6) | 260 MB; 5.4 |
| `small`: first and second job, seconds | 6.0, 5.7 | 8.6, 7.9 |
| The night at scale 0.002: bytes a worker sent, results included; seconds until counted | 157 MB; 3.6 | 139 MB; 3.8 |


Keys first saves about a sixth of the night's exchange, where we had estimated nearly half. It reads the input
twice, handles each key three times, and adds two barriers. It stays reserved for many keys.

## Other ways to fewer bytes

| idea | bytes of the night's entries | cost | verdict |
| --- | --- | --- | --- |
| Zstandard level 1 on the wire | 69% | 7 ns a byte, to pack and unpack | It pays only if the network costs over 23 ns a byte. We estimate under 30 on the tunnelled machines, and 2 on loopback. |
| Leave out records whose key is a singleton | | A round to find them | Part of keys first. The waste is not in singletons, but in identifier blocks that lie inside a title block. |
| Fields with the first key only, and fetched later for other blocks that own pairs | 70%, estimated | Two more rounds, and a second read | Not built. |
| Six bits a byte for folded text | 87% | A few operations for eight bytes | In use. |

## In detail, as of release 0.6.0

### Large records

Records are *large* if the sample's compared fields take 256 bytes or more on average, as they do under the MARC preset. Their code is made for speed.
A field leaves out the beginning that it shares with an earlier field, which the sample has chosen. A list's later values also leave out an ending that they repeat. The rest is written in a Huffman code for pairs of bytes.

A record owns pairs in few of its blocks. So if the sample finds that large records have more than about two keys, the *keys go first*:

| stage | does |
| --- | --- |
| keys | Keeps each coded record on its worker. The record's entries for unsplit blocks have only its id and its number. |
| count | Counts the blocks from those entries, and *requests* the members that own a pair |
| late-entries | Sends each kept record to the blocks that have requested it |
| light-early | Groups a shard's records into blocks again, and scores those. It takes blocks of under 512 records, as far as that leaves the plan even. |
| late-count | Groups and stores the other blocks, which are then assigned greedily by pairs |
