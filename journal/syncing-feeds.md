# Syncing feeds: where a source's progress lives

## The problem

`nightly.sh` took only whole dumps, with one set of options. Real members send monthly files of changes and of deletions, or run an OAI-PMH server.
Whoever loads those must remember how far each has come. If that note and the data ever disagree, a file is loaded twice, over newer records, or never.

## Where the note lives

Only the last of these was built.

| option | verdict |
| --- | --- |
| a file beside the client | It disagrees after a crash between the batch and the note, after an undo or a restore, and on a second machine. |
| idempotency keys made from each file's hash | The cluster forgets keys, an undo leaves them, and they put rivals in no order. |
| a field of each batch | Compaction merges batches and renews entries, and every such path would have to merge notes. |
| a table beside the batches, changed in the batch's log entry | chosen |

The cluster sees only *marks*: short names and values. A batch carries the marks that it sets, and the version for which it was chosen. So a log entry has one file's mark and not the source's whole list,
and of two rivals only one passes. The loser reads the marks again, and lists its folders again. It must do that after its own batches too, if the marks are not what it expects: with an old listing it would load an older dump over the rival's newer one.

An undo goes back one step, so the table keeps one step's earlier values. The same dump under two names is one step for `undo`, so their earlier values add up.

A high-water name would need one mark, but misses late and mended files. So each file has a mark of about 28 bytes, and a source at most 10,000.
The marks of files that have gone are kept up to 1,000, since a folder that is restored or half mounted must not load old changes again.
The price of "name and bytes" is that each run reads all changes again, also from a bucket. An ETag would spare that, but differs for the same bytes in other parts.

## The order across folders

One order of all names fails on real files: `202601_deleted_records.csv` sorts before `changed_records_202512…`, which would bring deleted records back.
Deletions always last fails for a backlog in which a deleted id returns. The first design interleaved names that agreed up to their first digit. That was a guess:
it put `changed_202602` before `deleted_202601` without a word, and never loaded `day-0309` again after a late `full-0308`.

Now the caller states the order, unless the names differ only in numbers. Without it the rule is fixed, and numbers serve only to refuse: a backlog that they would order otherwise, and any dump after loaded changes.
Requiring `order` of every source with two folders was weighed, but one month's changes and deletions have only one sensible order. Modification times do not survive a copy.

A late dump undoes newer changes, and those whose files had gone were lost. Each mark now has its file's time, so such a dump is refused until the files are back.
Keeping the newer changes' records through the dump would need no files, but the cluster would have to know which batches they were, after compaction too.
Each mark also has its file's turn among the source's loads. A file is due again while an older one has a later turn, so a break between the two loses nothing. See [the bug](bugs/late-change-undoes-newer-files.md) for the designs that lost.

## Harvests

The node's reader of harvests decides what the records are, and whether a dump is whole. The client reads only what it needs to go on: tokens, errors, and hashes of identifiers and content.

- The next `from` is the server's own `responseDate` of the first page, less one unit. The overlap would reload the same records at each run and use up `undo`, so the mark has a sum of their hashes.
- A server that pages by offset skips a record whenever an earlier one changes during the harvest. The list is then short of its `completeListSize`, or has an identifier twice, and is fetched again.
- The first design took two equal short passes for an overestimate, and went on. A server that cuts its list for an hour would have lost those records for good. Now `from` stays, unless the source says `whole`.
- A dump that was still doubtful after four passes went with only a warning. Where cursors proved that no page was missing, the node removed the records that had slipped. The request now says `unfinished`, which overrules `whole`.
- The client had its own reader of the envelope and its own choice of encoding, which fell back to UTF-8 and replaced undecodable bytes uncounted. It now uses those of a load (`OaiOutline`). The second parse stays, as the next request needs the token.
- A repeated token is no circle by itself, as some servers use one token for all pages. Five repeats without a new record are.

## Trials

January 2026 of the U.S. Government Publishing Office, on one node of a busy machine, in single runs: 2,370 records and 54 deletions in three files took 2.2 s, and the repeat 0.8 s.
All 54 ids were unknown without the base catalogue; a live id without its zeros was deleted with `pad: 9`.

740 real records behind XOAI 5.3.0, in pages of 100 and with either granularity: the first harvest, an edit with a deletion, a repeat and a `--full` that removed a vanished record were all right.
