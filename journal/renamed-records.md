# Renamed records

A library that moves to a new system gives every record a new 001. The pairing of lasting ids knew a record only by its id, so
such a dump looked like a library that had left and another that had come. With a real source of 8,875 records, 4,014 of 8,850 lasting
ids were retired without a successor, and its overrides rested for good.

The options below were weighed by reasoning. Only the chosen ones were built.

## What a renaming is

| option | for | against |
| --- | --- | --- |
| Give each record a hidden permanent id, and map at the edges. | Nothing downstream changes. | Every load, look-up and export pays for a map, with or without renamings. Stored results have ids as text. |
| Keep the table in the batch. | Healing, backup and release come free. | The next dump and compaction both end the batch, while a publication of last week still needs the table. |
| **Keep a log of renamings beside the batches.** | The renamings between two snapshots are a range of positions. An undo appends the inverse, which shares the files. | A lifetime of its own: a step stays while an undo can reach it or an older snapshot is pinned. |

The log has only the files' names. The table that it keeps is not the one that was sent, but the rows that applied, so it is one to one.

## The load

All that judges a load (the counts, the limit on shrinking, held records, rejects that keep their stored version) reads one snapshot of the
source. `RenamedSource` appends batches to that snapshot, and the judges stay as they are. A renamed record that the load brings is
a row with only an id, so the usual case reads no stored record.

The first plan looked up 8,192 rows of the table at a time. Each such group touches nearly every page of the index and every segment, which is
quadratic in the source's size. So the rows are first sorted into buckets by their ids' hashes, and the copies by their segments.

The overrides could have kept the ids that they were made with, and been translated on reading. The log would then need every table for good, and
could no longer check a new decision against the others. They are rewritten instead, in the entry that confirms the batch. That entry has only the ids that
decisions name, and is refused if a decision on the source came after the node listed them.

A resting decision may name an id that a record then takes. The first undo moved that id along with the record, so a decision on a withdrawn book stayed with another for good.
A renamed decision now notes such ids, and the undo leaves them. [The notes are by id](bugs/undo-moves-an-override-after-another-renaming.md), so that other sources' renamings leave them alone.
Keeping every decision's former ids would be simpler, but would double the overrides' memory for a case that is rare.

Loading a dump again is how a user settles an unconfirmed load. A swap that applied twice would exchange two books' lasting ids without a word,
so the source's latest dump with the same table renames nothing. The upload's digest was first kept in the log of renamings, where it was seen only while an undo
could reach it. So the swap came back after one small load, and also if the table had found no record the first time. The dump's own entry has that digest, and a merge now keeps it.

That digest covered the options for reading, so `--encoding` swapped the ids back. It now ends in checksums of the table and of the files alone. Other files with the same table may be a mended dump or a second swap.
Applying the table would be wrong for the first, and skipping it for the second, so the load is refused if the table would rename anything.

An undo may give an id back while decisions name the new record that had it. Refusing would make the user forget good decisions. A hidden flag would have to be heeded by the graph, by every job and by the table of `overrides`.
So those decisions get an id with the suffix ` (undone)`, and rest like any on an absent record.

One pinned snapshot keeps all later tables, where it keeps only one set of batches. So tables count against a library's share of the disks, even those of dumps.

## The 035

Taken literally, "a new record's 035 has a lacking record's id" misfires where local ids are small numbers. With 1,000 new records a night that
carry a vendor's number below a million, and 100 withdrawn ids in that range, one night in ten hands a withdrawn book's id to another book. Demanding that the prefix be the
lacking record's 003 would miss most real moves, whose prefix is whatever the new vendor chose. So a foreign prefix needs equal titles.
They are compared by 128 bits of SHA-256. With the 32 bits of the first version, "Map 1p" was "Map 32".

740 real records under new 001s were all renamed by a bare id in `$a`, `$z` or `$9`, and by a foreign prefix, also with composed accents or an added `$h` in the title.
None was by `(X)ID-01inst`, `(X)IDLIB01`, `(X) aID` or an id without its zeros. Those stay without a rule, as each would be a guess. The limit on shrinking refuses such a dump.

A cut dump renamed a record that it had merely lost, if a new one named it: the record left, although it should have been held. No renaming in any doubtful dump would be simpler, but
a move to a new system with one reject would then lose all its ids. So a doubtful dump renames only if that explains over half of what it lacks. The price: beside recurring damage and many withdrawals, a few renumbered records count as new.

## The publication

The flow pairs as if the records had been published under their new ids: `RenamedRecords` makes a layer over the table of records, and the later stages read through it.
Without renamings it runs no stage. Several renamings of one source are composed in rounds.

A wrong guess: an id that a renaming fills was first taken to end whatever had been published under it. But an operator who notices the lost ids undoes the
dump and loads it again with the table. The published record under the new id is then the same one, and would have lost its id a second time. So a published
record is displaced only by another published record.

Retired ids name their last members, by the ids of that time. Rewriting those rows means a join over the whole table of entities for each
publication with a single renamed record. `RenamedIds` instead stores where each id led in each publication, and a look-up follows it.
That costs two rows for each renamed record, for good, and one more read for each last member once there are any.

`RenamedRecordsTest` plays random histories of swaps, chains, reused ids and reverts against a model in which records never change their ids.
It found one difference. An id that only a reverted publication had did not follow a record that was new in it under an id that another record
had just left, since that id means the other record again after the revert. The obvious fix needs the renamings since the reverted publication's snapshot, beside those since the restored one's.
Instead, each renaming names the *heir* of every id that it frees, by the id and its own file, and the publication follows that name like any id. The publication after a revert applies the same renaming again, and so
gives the same name its new lead. An undo cancels the renaming, and the name with it. This costs a third row for each renamed record, and the model now runs without an exception.

`RandomHistoriesIT` plays renamings on a cluster too. Its twins would share a fault, so `RenamingModel` follows records, overrides and lasting ids by itself.

## Measured

One node of `384m` with three threads, on four cores that other work shared. These are single runs, and show little more than that memory is bounded.

| 2,000,000 short records | seconds |
| --- | --- |
| The first dump, and its publication | 2.9, 4.9 |
| A dump that renames all, while each look-up scanned its whole page of the index | 127 |
| The same, once rising hashes share a pass over the page | 86 |
| A load without records that shifts every id by one, and so copies all | 60 |
| A publication after all were renamed | 74, 102, 91, 72 |

The published ids were the same before, after, and after an undo. The heap's old generation was over 80% full between requests, and the two collector threads had used half
of the node's processor time. On a node of `2g`, the renaming dump took 34 s and its publication 25 s. The renaming runs on one thread, mostly in look-ups of ids.

A real source of 1,627 MARC records, with new 001s and `(Aleph)` before the old ones in 035, kept all its 1,623 ids without a table.
