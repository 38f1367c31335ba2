# A doubtful dump holds what it lacks

**The problem.** A dump cut after 950 of 1,000 rows removed 50 records with exit 0, and they came back under new lasting ids.
[The rule for damage](damaged-dumps.md) refused a damaged dump unless the last one had had the same flaws. That guess took 681 lines, and still let a hole remove 80 records under `--usual-flaws`.
It also froze a source whose flaws varied. One dump cannot tell a withdrawal from a loss, so the second witness is now the next dump: see the table in `docs/datasets.md`.

## Where held records live

Only the last option was built.

| option | verdict |
| --- | --- |
| Their ids in the log | Millions of ids on every voter. |
| Keep the older batches, and add deletions for what may go | No copying. But a dump would no longer end its source's earlier batches, which undo, compaction, reuse and the live count all assume. |
| A list of held ids beside copies of the records | Every small load would have to rewrite the list, or a reader would have to subtract later loads from it. |
| Copies as the dump's last segments | A record is held exactly while its copy is live. So a load, a `delete`, `undo`, backup and restore needed no new code, and jobs see an ordinary batch. |

The price is the copy, which the limit on shrinking bounds, and that compaction leaves such a dump alone until the next one.
A later load learns how many held records it releases from the index look-ups that it makes anyway.

One run each, on one node of `384m` that shared four cores with a test suite, so the times are rough. The source had 12 million short rows.

| load | time |
| --- | --- |
| a dump that removes 1,080,000 records | 28.7 s |
| a cut dump that holds 1,080,000 | 33.1 s |
| one record, without and with held records in its source | 1.1 s and 0.9 s, mostly the client's start |

## The ends of files

Each batch notes a 64-bit hash of each file's last id. A collision can only make a dump look unfinished, which is the safe side.
Up to eight hashes stand in the batch itself, so a small load stores no further file. More go into a file of the batch, and beyond 500,000 every record counts as an end.
A merge of loads unites their ends. A merge that starts with a dump keeps only the dump's.
A flag on the row would have been simpler, but a dump reuses stored rows whatever their place, and a later load of the same id would lose the flag.

Batches of earlier releases noted no ends. Their last stored row is not their last record once rows are reused, so every record counts as an end.
The first dump after an upgrade therefore holds whatever it lacks, and the second removes it.

"Other bytes" is a sum of the files' checksums. The request's fingerprint would not do: it covers options, names and order, so the same cut files under another `--encoding` would have confirmed themselves.

## Rows of the wrong width

Such a reject has no id, as any cell may be it. So a title with an unquoted comma got its record held on the first night and removed on the second, although every dump had it.
Taking the first cell for the id would be a guess that hides the doubt. The record now stays held, and so listed, for as long as such a row has its id where the id should be. Other withdrawals go on.

## Lost fields

A source that renamed `year` lost all its 4,000 matches with exit 0. A dump is now refused if under 5% of its records have a field that over half of the live ones have, and more than ten.

Counting fields while parsing fails, since unchanged records are not parsed. Reading every dump's columns would undo that saving.
The first design let the batches' recorded field sizes pick suspects, and counted only those. A fall to a quarter missed an emptied column, since unparsed records count with the stored mean, so the threshold became three quarters.
That still missed a renamed column. If only the records without a field change for some nights, the mean decays towards nil: after eight such nights, a field that 3,000 of 5,000 records had was lost with exit 0. A few long values hid a loss too.

No threshold on estimates is sound, so they went. A reused row has the same fields on both sides, so a dump that reuses about 55% of the live rows cannot have lost one, and nothing is read.
Any other dump has already paid for writing nearly half its records. Its columns are read until 5% of its records have shown each field, and only the fields that are left are counted in the live records.

That rule missed a renamed column which at most half of the records fill, and one that was renamed in only some files. Lowering the shares would refuse every field that merely gets rarer.
But a renaming always brings a name that the source has never had, and that costs no read to see. Only then are both sides counted, and the dump is refused if an old field loses about as many records as the new one has.

`--max-shrink 100` skips the check. It allows the loss of every record, and it is how a source with lost files is repaired without reading them.
A field that only an older MARC reader made is not missed, or an upgrade could freeze every source.

## What stayed of the old rule

Log entries of format 7 were refused or accepted by the size of a library's lists of flaws, so `BatchInfo.flaws` still replays. Nothing writes it.
