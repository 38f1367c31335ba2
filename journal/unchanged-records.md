# Unchanged records in a dump

## The problem

Most libraries send their whole catalogue every night, with 0.01% to 1% changed. Each dump was parsed, compressed and stored three times again.
Once a job costs only what changed, that load is most of a night, and every kept job holds a whole copy of the records.

## The design

A dump lists older segments again, with masks for the rows that it omits. It never refers to another *batch*, only to files.
A row is reused only for a record with its digest, so it does not matter whether the row is live, or what is loaded, undone, merged or dropped meanwhile.
The upload pins the data set until it is confirmed. After that the files stay by the rule that packs already had: some batch lists them.

Each choice below was made on paper, and the losing options were not built.

| question | chosen | passed over, and why |
| --- | --- | --- |
| Where do digests come from? | Binary MARC stores 16 bytes a record, in a column that compaction carries. For other formats the old segments are decoded and hashed at each dump. | Stored digests for all formats would add 16 bytes to the 88 of a five-field record, and would have to cover headers, folders and the evidence about quotes. |
| Who wins if an id comes twice? | Reused records go through the usual sorted runs, with the old row as their position. The last entry of each id wins, and masks and index both follow from the winners. | Marking reused rows in a bitmap alone saves the sort, but loses their order against new rows and deletions. |
| The index | The old index stays, with a patch that is the symmetric difference between it and the true index. That is right whatever the old index holds. Past an eighth, the index is written anew. | A new index each night is at least 21 of those 88 bytes. Filtering the old one by the masks makes every look-up read masks. |
| Row numbers | A segment keeps its numbers, and one that goes leaves a gap. | Dense numbers would shift all later rows, and so fill the patch, whenever a segment is copied. |
| Who rewrites worn segments? | The dump itself, within a budget | Compaction never touches a batch that an undo could remove, and a nightly dump always is one. |
| A continuation of a skipped record | A known record is skipped only if the next one is known too. | The first plan was to parse the skipped record late. That needs a second way to set the reader's state. |
| Helping nodes | They rest while rows are being found. | Each would need the table, and a piece crosses TLS once more. |
| Damage | Every holder verifies its copies before any record is skipped. | Finding damage at the end is too late, as the raw bytes are gone. |

## Figures

`benchmarks/dumps.py SCALE --load-only --nights 3` of commit a24abfc7, which `next-night.py` has replaced, with 0.1% changed each night. Five nodes shared four cores with a build, on a machine with a load of 50 to 80,
so the seconds are high and rough. Each row is one cluster.

| night | first load, processor seconds | the three dumps | store at first | its growth a night |
| --- | --- | --- | --- | --- |
| MARC, 540,000 records | 29.6 | 9.4, 10.1, 9.3 | 889.8 MB | 1.2 MB, or 0.13% |
| Five fields in JSON Lines, 3.6 million records | 18.1 | 18.2, 20.3, 15.6 | 956.5 MB | 1.2 MB, or 0.13% |

So reuse alone gains the disk, and no processor time: decoding and hashing the old rows, and counting the dump against the old index, cost what compressing and storing did.
Skipping the parse as well leaves a third of a MARC load.

A profile of two unchanged five-field dumps is flat. Of 1,051 samples, the digests of both sides take 20%, parsing 14%, receiving the upload and its fingerprint 9%, and merging indexes 7%.

## Wrong guesses

- Five-field records looked so cheap to parse that not storing them would be enough. It is not. The next thing to try is a stored digest of each line.
- The estimate for a MARC record of 1,800 bytes was 6 µs: 2 for TLS and HTTP, 1 each for the SHA-256 of the upload and of the record, 1 for verifying three copies and 1 for the index. It measured 17 on the overloaded machine, where a first load took 55.
- A year of dumps with 0.2% changed was expected to write under 5% of the source a night. With records of one short field it writes 7.7%, because the patch is written again each night and the index is most of such a source.

## Checks

`ReloadHistoriesTest` plays seeded histories against a map, and against a twin data set that reuses nothing. `-Dreload.seeds=N` plays more.
`UnchangedRecordsTest` reads 1,500 files of sound, damaged, continued and ambiguously encoded records with and without known digests.
`ReloadTest` loses each file in turn, drops the data set during an upload, and plays 365 nights. In the fault harness, sources now also send their holdings again.

## In detail, as of release 0.6.0

### Unchanged records

A dump stores only the records that its source does not hold already, in whatever order and files they come. For the other records, the new batch lists
the older files again. The receipt, the checks and `undo` are the same as if the dump had stored every record.

| input | a record is unchanged if | an unchanged record is |
| --- | --- | --- |
| binary MARC, MARCXML | its text, the load's options and the release of Evenmatch are those of a stored record | neither parsed nor stored |
| CSV, TSV, JSON Lines | the same holds, and a table's header is the same too | neither parsed in full nor stored |
| any other format | its id, all its values and, for MARC, its original are those of a stored record | parsed, but not stored |

Tables and JSON Lines follow the second row only if the source's first load had `--replace`, and the file's folders name no fields. Otherwise they follow the last row, and a dump costs about twice as much.
A source under the second row stores 16 more bytes for each record. MARCXML records with an OAI-PMH header also follow the last row.

A MARC record is still parsed if it has no title, or if anything but another unchanged record follows it, such as a continuation or a holdings record.

With `--source-per-file` or `--source-pattern`, a source whose only file is under 4 KiB is stored again.

Before the node reads a dump, the holders of the source's files verify every byte of their copies. The dump does not list a file with a missing or damaged copy, and stores those records anew.
So loading a dump again repairs a source. If the source's id index is lost, add `--max-shrink 100`, because the limit on shrinking needs that index.

The node keeps a table of the source's records in a temporary file. The table takes 24 bytes a record, and mostly also the ids. A very large dump loads fastest if the table fits in the machine's free memory.
Other nodes [help to parse](../docs/datasets.md#formats) a dump only while nearly all of its records are new.

The older files also hold the records that later dumps have changed or removed. Once those are an eighth of a file, a dump copies the file's other records, and no longer lists the file.
One dump copies about 2% of its source in this way, and beyond that every file that is at least half unused. A dump also joins small files when its source has more than five of them.
