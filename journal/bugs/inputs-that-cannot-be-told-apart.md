# Faulty inputs that have the bytes of ordinary ones

**Found by** a reading of the journal. These bugs are open, and `AmbiguousInputsTest` shows each as a known issue.

| the bytes | one sender meant | another meant | the safe default would refuse |
| --- | --- | --- | --- |
| the first 950 rows of a dump of 1,000 | an export that died | a library that withdrew its latest import, such as a package of e-books | every dump without a count, which no library system writes; or, by the tail alone, that withdrawal |
| `1,"Ahoy,said,1990` and `3,On 7",1980` in a first load | two rows from a writer that never quotes | one record of RFC 4180 | addresses and notes of several lines with commas |
| `T`, 0xE2, `oism` in binary MARC | `Tâoism` in Latin-1 | `Tóism` in MARC-8 | nearly all MARC-8 without `--encoding`, as any byte is valid Latin-1 |
| the folder `v=2.0/`, unless pandas' metadata gives its type | text | a double, as Spark writes it | every table that is partitioned by a double |
| the id 1024 in a Parquet page without a checksum (`DamageTest`) | 1234, before its low byte was zeroed | 1024 | every dump that pyarrow writes by default |
| a folder with `a.csv` alone ([rsync](folder-hides-files-of-records.md)) | a copy that has not begun `b.csv` | a dump of one file | every folder without a list of its files |
| `_NEW` with the lines `id` and `1` | a table of one record | a marker that names its run | every folder whose markers hold text |
| `Ch`, 0xE2, `teau` in a note of a UTF-8 record | `Château`, pasted from Latin-1 | an accent of MARC-8, or the rest of a cut character | the whole book, for one letter |

An undecodable byte in an unused MARC field has no known meaning, and exports are UTF-8. Rejecting its record would lose a whole book for it, as with one of 139 in a real government file. The load counts it, and a dump takes it for a flaw.

Batches from before 0.6.0 lack facts in the same way: the ids behind their hashes, and their readers. [Older batches](../older-batches.md) has the attempts, and `OlderDeletionsTest` and `OlderReadersTest` show what is left. A dump of the source ends each.
Take a row of reader 4 that release 0.5.0 merged, and a row of reader 5 with the same `year` from another record. Their batches list the same fields and have checked indexes, and neither keeps the MARC from which the value came.

Three safe defaults were built, and taken out again:

| attempt | result |
| --- | --- |
| A merge moves no deletion past a batch of another source. | No crafted id revives a record. But batches with and without a source that alternate are never merged (`CompactionTest`), and nothing in a batch's entry tells an old deletion from a new one. |
| A batch with the fields of two MARC readers counts as the older one's. | Every sound batch of 0.5.0 lists just those fields, so the preset would refuse them all. |
| An undecodable byte in an unused field rejects its record. | The whole book is lost for one letter of a note (`MarcOriginalTest`). Spelling the byte out, as `\xE2`, was not tried; the text would still be wrong. |
