# Batches that an earlier release loaded

## The problem

A batch stores fields, not the MARC records that they came from, and readers changed. Release 0.4.0 added 16 fields. Release 0.5.0 changed `year`, `carrier` and `format`, and so `fingerprint`.
The preset called the added fields `optional`, so it ran on old batches, and a sparse record missed its newly loaded copy in silence. No batch said which reader had made it.

Indexes from before 0.5.0 also had no checks. An id that was crafted to have an old record's hash replaced that record, until a merge happened to rewrite its batch.
A source that only sends whole dumps is never merged.

## The reader's version

A batch now records one number, the oldest reader of its MARC records. `MarcRevisions` says which reader added or changed each field.

| design | why not, or why |
| --- | --- |
| Compare the batch's list of fields with the job's | It misses changed fields, and a merge lists the fields of all its inputs. |
| A revision for each field in each batch | 49 numbers a batch in every voter's heap, which all follow from one. |
| Keep the number in `BatchInfo` | Merges drop most of that, and a job's snapshot does not have it. |
| One number in the batch | Chosen. Packs and undo carry it with the batch. |

A merge takes the oldest reader among the inputs that still have live rows. A dump that keeps a rejected record's stored version takes that record's reader too.
So one broken record can keep a source refused, and the refusal says so.

**What is refused.** My first rule refused every field that an old reader lacked, `optional` or not. That would have refused the new preset, with its four new fields, on all data of 0.5.0, although it matches there no worse than before.
Now `optional` is the caller's word that records may lack a field, and the report warns. A field that was read by other rules is always refused: two values that differ only by their reader look like evidence.

**What old batches tell.** Every MARC reader needed a source, and listed all its fields, even empty ones. So a batch with a source and all 29 fields of 0.3.0 is MARC, and with the 16 more it is from 0.4.0 or 0.5.0.
An index of version 1 then means 0.4.0. Its size gives that away without a read, since a check makes every entry longer. The number is fixed when the batch is decoded, before any merge or new index could blur it.

Two cases cannot be told. A table with a source and all 29 names counts as MARC. And a batch that an earlier release merged from two readers counts as the newer one.

The table comes from reading the readers' history. Repairs in decoding, such as a numeric reference without its semicolon, are no change of a field: they would refuse every field of every old batch.

## Checks for old indexes

| design | why not, or why |
| --- | --- |
| Merge each old batch with itself | A merge ends the batch's undo, and may cut it into several. The usual old batch is a source's latest dump, which must stay undoable. |
| Swap the index in place, as packing does | It would change the snapshots of committed jobs, if a crafted id had replaced a record there. |
| Write only the index again, and list the batch anew with its undo | Chosen. Segments stay where they are. |

`AddChecks` reads a batch's ids, and copies the old entries with checks. Each task takes a range of about a million hashes, and reads all the batch's ids for it.
That is quadratic in the batch's size, but needs no exchange and runs once. I have timed only 5 million rows.

Release 0.4.0 loaded six real state catalogues and 5 million generated rows on three nodes, which then started under this release. The leader was killed one second into the first rewrite.
The large batch was done 3.8 s after that rewrite began. Jobs then gave the same 34,750 and 1,000 pairs as under 0.4.0, and the preset was refused for all six sources.

**No code for unchecked entries could go.** I had hoped to delete it. But loads and jobs run before the rewrite, older snapshots keep the old index, and an undo can bring one back.
Above all, a deletion stored only its id's hash. It stays unchecked, and docs/datasets.md states what it means. It could be given the ids of all earlier rows with its hash, but that needs a second pass over every batch that an undo could bring back, for crafted ids alone.

A record that a crafted id had replaced comes back with the new index, unless a merge has dropped it. The source's stored live count is then one too low until its next dump.

`OlderIndexesTest`, `MarcReaderTest` and `OlderMarcIT` test this, and `CompactionTest` rewrites old indexes in its random histories.
