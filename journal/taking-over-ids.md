# Taking over another system's ids

## The problem

A consortium's old cluster ids are stored in other systems, and a first publication gave every entity a new one. The table of old ids is as long as the catalogue, and its ids are any text.

## The id's stored form

| option | verdict |
| --- | --- |
| Number the old ids, and keep a table of their texts | Every output and look-up needs one more table, for ever. |
| Store ids that look like `e12-3456` as issued ones | Their issue would decide which id is older, and which departures count after a revert. |
| Store the text in the id's place | Chosen. It starts with a zero in two bytes, which no number is written as. Issued ids keep their bytes, and reading one takes the same steps as before. |

A table from another Evenmatch cluster has ids that this one could issue. Probing each new id would cost every round a look-up. The edition instead notes the highest serial among such ids, and new serials start above it.

## Getting the table in

Loading it as a hidden data set would have brought the parallel parser. But a load lets the last of two equal ids win, and an interrupted command would leave the data set behind.
One node now parses the stream into files of 8 MiB, and a named reference keeps them until the data set is published or dropped. A standing order names the table, so it outlasts the command.

## Pairing

The rows go to their old entities, which find their first records, and then to their records. From there the stages are those of any later publication, and `ImportedIdsTest` holds them to the same plain rules.
The run that gives the report is the one that is then published. The limit on churn does not apply: it guards against a bad night, and two matchers differ by more. A table that names no record is refused, as that is how a missing source looks.

`benchmarks/old-ids.py`, in single runs with three nodes on three cores that other work shared. Times include the client and the upload. The script counts the report again in Python.

| records | rows of the table | heap | `publish` | with `--ids` |
| --- | --- | --- | --- | --- |
| 100,000 | 100,000 | 1 GiB | 2.1 s | 2.5 to 2.9 s |
| 4 million | 4 million | 512 MiB | 9.5 s | 21.7 and 26.3 s |
| 4 million | 10 million, of which 6 million are absent records of one old id | 512 MiB | 8.8 s | 107 and 112 s |

The machine was much busier during the last row, whose report was not counted again. It shows that memory holds, and that one giant id is slow: all its rows pass through one task in several stages.
Nothing was run at 900 million rows. There the one parser and the one request, which starts again if its node dies, are the first things to measure.

## What a trial found

A table in Latin-1 gave ids with question marks, and `override --file` had the same fault. Both now refuse it. An id with one of MARC's separators came out changed in the 001, so control characters are refused too.

## The report of `follow`

`follow --ids` at first told what became of the ids only after its first publication. It now runs a job of its own and reports on that before it places the order, as `publish` does. The order's first job builds on that one, which is then dropped.
A pause in the order for the client's consent was weighed, but an order must go on without its client. The price is one more pairing, and an interrupted command may leave a job and no order.
