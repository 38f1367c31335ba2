# Checking the promises against a model written from the manual

## The problem

Later nights, publications, overrides and backups each had tests by their authors. No test ran them all at once under faults,
and `link: across_sources`, `rarer_than` and new weights had met no fault at all. A model that shares the product's code, or its author's reading, also shares its mistakes.

## The method

A recorder and a separate checker, both Python scripts outside this repository, were written from the manual before any code was read.

About 25 to 45 clients work on two or three data sets of 1,500 to 20,000 invented records, as tables and as MARC, with blocks of up to 1,300 records.
They load, send dumps, delete, undo, give requests up, run, cancel and drop jobs, override, publish, revert, trim, read, and back up. One call in twelve goes through the command line.
Meanwhile five to seven storage nodes, or their whole zones, are killed, paused, cut off, wiped, rolled back or damaged, and two compute nodes come and go.
Then a backup from the middle of all that is restored into a new cluster, whose leader is killed meanwhile, and the load and the faults go on there.

The checker treats each source, the overrides and the catalogue as a list of versions, each of which took effect between its request and its answer.
A read, a job or a backup must show what all those lists held at one instant of its own call. Every answer about one job must fit the same instant.
The model scores every pair, joins entities best first, pairs lasting ids and merges records. It never builds on an earlier result.

| choice | why |
| --- | --- |
| One writer for each source | The order of a source's changes is then known, so the checker needs no search and can afford every pair. An older checker, which searches for an order, covers rival writers. |
| Faults aimed at a stage, besides random ones | A job here takes a second or so, and a random fault seldom hits a given stage. The recorder watches the logs for that stage. |
| Thirty faults planted in a right record | A checker that passes everything proves nothing. It caught all thirty. Two were first named under another promise than expected, and were planted again more exactly. |

## What it found

No run gave a wrong pair, score, entity, lasting id or merged record, and none lost anything that was confirmed.

| find | mend |
| --- | --- |
| A command that began while all nodes were restarting gave up after 5 s, despite `--patience 150`. | A stated patience holds from the start. |
| A `publish` that was repeated under its key after the job's drop got 404, which says that nothing changed. Reading the code showed this, and a client that repeats old requests then met it four times in one run. | The receipt is then looked for in every catalogue. Keying receipts without their data set was simpler, but would have refused one key for two data sets. |
| A repeated `publish` or `revert` lacks its counts by source after a trim. | The manual says so, and the checker excuses just that. A receipt with 4,000 sources would crowd out other keys' answers. |
| Among MARC members with as many fields, the one with more bytes is the base of a merged record. | The manual says so. The model took this one rule from the code. |

## A wrong guess

The first MARC records were as short as the table rows, on the guess that the format was all that differed. But the engine sends keys first only for records with over 256 bytes of compared text and several keys.
So the first runs never reached the path that real records take. Later runs have MARC records with 600 bytes of title and about eight keys.

## Not covered

The preset's normalizers, full disks, forced recovery, buckets, credentials of sources, slow disks, and any cluster of more than nine nodes.
