# Bringing an entity's members together

## The problem

Records lie by source, in pages of about 120 originals. A publication lists ids by their hash. `merged` must join the two, and an original
is about 2,000 bytes where an id is 20. The target was the cost of a full job, and a fifth of that after 0.1% had changed.

## The design

Only the last column was built. The others were weighed on paper.

| question | not chosen | chosen |
| --- | --- | --- |
| How a record learns its entity | Sending it to its id's hash moves every original twice. Looking each id up in the batches' indexes needs the whole snapshot on every worker. | Ids and places are joined, and the answer goes back to the part that has the record. |
| An entity of one record | Sending it like any other | It is merged where it lies. That is most of the real set, which has 114,804 entities in 129,339 records. |
| `--since` and `--source` | A path of their own, by look-ups | The same flow, with a Bloom filter of the chosen ids. All ids are still read, but only chosen ones travel, and only their pages are unpacked. |
| The base | Holding all members, to choose among them | The rank leads the sort key, so the base comes first and the others stream by. |
| The output | Streaming from the tasks saves the disk, but a dead node would restart the export, and a refusal would come after half the file. | Stored as compressed pages, and held like an export of `records`. Any node can go on from any byte. |
| Keeping the publication | Trying again when a file vanishes, which a nightly `publish` and `trim` would cause | One log entry starts the run and has it keep the publication's files and snapshot. |
| Ids in `dedupe` | A private first publication, whose ids would look lasting and would not be | The first record's id, so that the file joins with `entities.csv` |

The first version failed on a cluster although a local run would have passed: a task may write partitions or files, but not both. Lone records and
deletions now go, already compressed, through a local partition to a task that only saves them.

The flow counts the chosen members and the merged ones, and commits nothing if the counts differ. That check found the next bug, in the count itself.

## Costs

Processor seconds of five nodes with two threads and 2 GB each, which shared four cores of a busy machine. Each cell lists consecutive runs.
The nodes had just been started, so the compilers' work is in the earlier figures, and the full job was still getting cheaper.

| | MARC night, 900,293 records | real set, 129,339 |
| --- | --- | --- |
| full job | 129, 80, 69 | 16.7, 13.0 |
| `merged` as MARC, first version | 46, 42, 36, 38, 40 | 5.9 |
| with tags as numbers, and fields searched eight bytes at a time | 56, 37, 33, 34, 35 | 6.3, 6.2 |
| `--since` after 0.1% changed | 5.5, 3.3, 3.7 | |
| `--source` of a small library | | 1.5, 1.7 |

So a record costs 37 µs here, which is half of a full job under the same conditions. On a quiet, warm cluster a full job takes about 30 µs,
and `merged` was not measured there. `--since` takes a tenth of everything.

The tuning gave the same bytes, and gained less than its profile had promised: about a tenth on the night, and nothing on the real set. Its three
changes were not measured apart. The samples that had been on `String.startsWith` moved to the first reader of each original, so they were probably cache misses.

## Faults and giants

The leader was killed during the last stage of the night, with heaps of 248 MB, and the publication was then reverted and dropped. All 509,066 records came.

An entity of 400,000 members gave 71 MB of MARC in 715 continued records, in five seconds with `--memory 2g`. With `--memory 512m` it filled the heap of one node
after another, and the leader changed. Leaving that to the engine's retries was a wrong guess, so a record that would pass half of the heap is now refused.

## The floor

Each original is unpacked once, and each merged record is packed and unpacked once. Zstandard has 28% of the samples, so about 10 µs is this design's floor.
Parsing has 13%, merging 21%, and writing ISO 2709 7%. Two things are left to try. A member that is not the base could leave its description behind, at the price of
unpacking every page twice. And the stored form could leave out the directory, which [compresses badly](originals.md).
