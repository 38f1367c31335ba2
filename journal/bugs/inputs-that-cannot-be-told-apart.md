# Faulty inputs that have the bytes of ordinary ones

**Found by** a reading of the journal. These bugs are open, and `AmbiguousInputsTest` shows each as a known issue.

| the bytes | one sender meant | another meant | the safe default would refuse |
| --- | --- | --- | --- |
| the first 950 rows of a dump of 1,000 | an export that died | a library that withdrew its latest import, such as a package of e-books | every dump without a count, which no library system writes; or, by the tail alone, that withdrawal |
| `1,"Ahoy,said,1990` and `3,On 7",1980` in a first load | two rows from a writer that never quotes | one record of RFC 4180 | addresses and notes of several lines with commas |
| `T`, 0xE2, `oism` in binary MARC | `Tâoism` in Latin-1 | `Tóism` in MARC-8 | nearly all MARC-8 without `--encoding`, as any byte is valid Latin-1 |
| the id `fffe` in a table, after a load of the binary id FF FE | another record | a change of that record, under the id that every export gives it | every change or deletion of such a record from a text file |
| the folder `v=2.0/` above JSON or Parquet, unless pandas' metadata gives its type | text | a double, as Spark writes it | every table that is partitioned by a double |
| the id 1024 in a Parquet page without a checksum (`DamageTest`) | 1234, before its low byte was zeroed | 1024 | every dump that pyarrow writes by default |
| a folder with `a.csv` alone ([rsync](folder-hides-files-of-records.md)) | a copy that has not begun `b.csv` | a dump of one file | every folder without a list of its files |
| `_NEW` with the lines `id` and `1` | a table of one record | a marker that names its run | every folder whose markers hold text |
| the member `"b": "7"` beside a field's `subfields` in MARC-in-JSON (`WholeOriginalsTest`) | a subfield in the wrong place | the writer's own row number | the whole book, for one member |

An undecodable byte in an unused MARC field has no known meaning either, but [it can be kept](originals-lose-undecodable-bytes.md) without one.

Batches from before 0.6.0 lack facts in the same way: the ids behind their hashes, and their readers. [Older batches](../older-batches.md) has the attempts, and `OlderReadersTest` shows what is left. A dump of the source ends it.
Take a row of reader 4 that release 0.5.0 merged, and a row of reader 5 with the same `year` from another record. Their batches list the same fields and have checked indexes, and neither keeps the MARC from which the value came.
A batch's name does tell that a merge wrote it. But the merge of a source that 0.5.0 alone has loaded has such a name too, so refusing those would refuse the preset for sound sources that sent changes.

Three safe defaults were built, and taken out again:

| attempt | result |
| --- | --- |
| A merge moves no deletion past a batch of another source. | No crafted id revives a record. But batches with and without a source that alternate are never merged (`CompactionTest`), and nothing in a batch's entry tells an old deletion from a new one. [Another design](crafted-id-revives-old-deletion.md) has mended it. |
| A batch with the fields of two MARC readers counts as the older one's. | Every sound batch of 0.5.0 lists just those fields, so the preset would refuse them all. |
| An undecodable byte in an unused field rejects its record. | The whole book is lost for one letter of a note (`MarcOriginalTest`). That would have been one of 139 in a real government file. |
