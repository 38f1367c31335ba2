# Passing over unchanged records in text formats

## The problem

A night of whole five-field dumps cost 36% of the first night, against an aim of 33%. Only [binary MARC](unchanged-records.md) skipped the parse.
In the profile of such a load, parsing had 11% of the samples, and decoding the old rows and hashing both sides 22%. A dump cost more than a first load.

## Options

On a busy machine, a line of JSON takes 350 to 440 ns to parse. The digest of its values takes 300 to 460 ns, on each side, and a SHA-256 of the raw line 210 to 230.

- **A cheaper hash of the values.** These digests are never stored, so two universal hashes with random keys would do. They take 90 to 120 ns against SHA-256's 140 to 190 on the same bytes.
  I had taken the hash for the cost, but most of it is gathering the values from their columns. It was timed, and not built.
- **A stored digest of the raw record** (chosen). The old rows are not decoded, and the new ones are not parsed.

Processor time for a record, in one process without a network, the best of five on a busy machine:

| format | first load: without; with digests | the same dump again: without; with | stored bytes: without; with |
| --- | --- | --- | --- |
| JSON Lines | 1.9; 1.8 µs | 3.0; 1.2 | 87; 103 |
| CSV | 1.4; 1.9 | 2.2; 1.1 | 87; 104 |
| MARCXML, 6 KB a record | 105; 144 | 134; 21 | 498; 515 |

The first-load figures are within the machine's noise, but the digest is not free: it adds about 0.2 µs to a row, and about 15 µs to a MARCXML record.
A fifth more disk is too much to charge a source that never sends a dump. So rows get digests only in loads with `--replace`, and only if the source's stored rows have them or it has none.

## What a skipped record must still do

- **JSON Lines name their fields.** A batch whose lines were all skipped would have no field names. Putting the names seen so far into the digest fails, because pieces of a file start from different states each night.
  So the digest's second half is XORed with a hash of the line's own names, and the look-up goes by the first half. A line is skipped only if a line with those names was parsed before.
- **A table has two parsers,** and which of them meets a row depends on the rows before it. The digest therefore covers the cells, not the line. Rows must be scanned anyway, for the evidence on quotes.
- **XML has no record terminator.** `</record>` may stand in a comment. A filter before the parser cuts at everything that looks like the end tag, and skips only while the parser has ended as many records as there were cuts.
  The first version counted `<record/>` as an end too, which has no cut, and so could balance a false one. After a record in a comment, the rest of the file is parsed.

`UnchangedRecordsTest` reads 1,000 seeded files of each format with and without known digests, and requires the same rows, field names, rejects and positions.

That test missed a record which stands inside another under a name such as `<related>`. The reader takes it for a record of its own, but the digest of the whole text went to the outer row, and the next dump lost the inner one.
Sending random dumps to two clusters, one of them without these digests, showed it. A record around another now gets no digest.

## What a first dump pays on a cluster

The 0.2 µs above left out copying and syncing the larger segments. Clusters of five nodes without a warm-up loaded the same files at the same time, once, on four busy cores. The figures are processor seconds.

| load | e4b7b990, before the digests | with them | with them, and e4b7b990's thresholds for compiling |
| --- | --- | --- | --- |
| 90,000 generated MARC records, on new nodes | 17.4 | 20.4 | 17.3 |
| Then 129,346 real MARC records | 14.5 | 15.2 | 15.0 |
| Then 1.8 million JSON lines with `--replace` | 19.0 | 18.1 | 19.7 |
| The same into another data set | 13.7 | 16.4 | 15.9 |
| The same without `--replace` | 11.4 | 10.8 | 10.7 |

So a source's first dump of short rows costs up to a fifth more on warm nodes, and other loads of rows cost what they did.
