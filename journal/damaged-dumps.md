# A damaged dump removes nothing

**The problem.** Under `--replace --rejects`, a reject had to be matched to the stored record that it stood for, or that record left the holding.
Release 0.5.0 searched broken bytes for the id: regular expressions in broken JSON, both ends of a row of the wrong width, and the directory of binary MARC
counted from either end. [Each fix](bugs/rejected-record-leaves-holding.md) led to another. Three losses were still reproducible on that release:

| dump | result in 0.5.0 |
| --- | --- |
| the row of record 55 with its id emptied, or cut to `5` | 55 was removed |
| `5,20,000 leagues` | the withdrawn record 20 stayed |
| a table cut inside a value, five rows short | five records were removed, as up to ten were allowed |

The searches guessed a fact that the bytes do not hold.

**The rule.** A reject has an id only if the ordinary parser read a valid one from a record of sound structure. Everything else is damage,
and a damaged dump that lacks a live id is refused. The refusal names the places and the ids, so the user supplies the missing fact by mending or by `delete`.

## Records that never have an id

The earlier entry refused this rule because records without a 001 recur every night. These options were weighed; only the last was built.

| option | verdict |
| --- | --- |
| Load the dump and remove nothing | Withdrawn records would stay for ever, with exit 0. |
| One hash over all of a dump's rejects | Eight bytes a source, but mending one reject would void the excuse of all the others. |
| The hashes as deletions in the batch's own index | No limit and no state, but they would distort the counts of deletions. |
| The hashes in a stored file | No limit, but a third kind of file in a batch, for compaction, packing and `undo` to carry. |
| The hashes in the batch's entry of the log's state | Chosen. `undo` restores them with the entry. At most 10,000, about 90 KB, and only for sources that have such rejects. |

A first sketch let the excuse cover every record. That loses data: a librarian loads a corrected copy of the reject, now with an id, and the next dump,
which still has the broken row, removes the copy. A confirmed dump proves only that its rejects stood for none of *its own* records.
So the excuse covers just those, and ends when compaction merges the dump with later batches, since its own records can then no longer be told.

The hash covers the bytes of a line, of a `.mrk` record or of a binary record. For tables, XML, JSON documents and Parquet it covers the values that were read,
as those readers keep no bytes. A reject that was not read to its end has no hash and is never excused.

## What "sound structure" turned out to mean

`DamagedDumpsTest` cuts, drops, overwrites, inserts and repeats bytes in eight formats, and loads the result over the sound dump.
It overruled the first version twice, and found an old fault:

| first guess | what the test made |
| --- | --- |
| A MARC-in-JSON record is sound if its JSON is. | A dropped stretch joined two records inside the key `"subfields"`. The reject had the first id, and the second record was removed. |
| A record without a readable leader still has its 001. | Commas overwrote everything from one leader to a leader two records on. Two records were removed. |
| | MARCXML without a `>` in its first kilobyte ended in an `IOException`, not in a message. |

So a MARC record has an id only if its leader and all its used fields parse, and binary MARC only if its directory needed no repair.
What remains are faults of values: encoding and size.

One gap is in the rule itself. Undecodable bytes that overwrite a stretch from one row's title into a later row's title leave one row of the right width.
That is the same as a title in the wrong encoding, which must not stop withdrawals. The test therefore counts a file as sound if it reads cleanly as Latin-1.

A later trial wrote blocks of zeros over real records, as a crash does. In CSV and `.mrk`, and now and then in binary MARC, the zeros joined one record's start to
a later one's end, and the records between were removed without a reject. No export writes 4,096 zeros into a value, so such a block now refuses a table or a `.mrk` file,
and stops the repair of a binary record. A shorter run may be a value's padding, and still passes. The scan reads one byte in 4,096 of ordinary text.

Both gaps were later closed: see [holes in dumps](bugs/hole-in-a-dump-removes-records.md).

## Costs

- A stored row that becomes too wide now refuses the dump. It used to keep its record in silence.
- Authority records in a dump are damage, since their numbers may collide with those of books. They are excused only while they stay unchanged.
- Naming the ids takes a second merge of the indexes, so it is done only when a dump with damage or excused rejects would remove something.
  The first version scanned the stored ids and looked them up in the dump, 65,536 at a time. Each group read the dump's whole index again, and refusing 3 million rows took 42 s.
  Taking the rows from the merge that counts them took 2.6 and 4.1 s, where accepted loads of that size took 2.4 to 4.3 s (three local nodes on four cores, single runs).
- `--max-shrink 100` no longer overrides the check. The first version kept that way out, as 0.5.0 had documented it. But people with small sources set the limit for good,
  and would have lost the protection unawares. The refusal names up to 1,000 ids instead.
