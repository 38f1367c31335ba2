# Lessons: loads and data sets

## Rejects and cut dumps

A dump removes the records that it lacks, so every unnoticed gap lost data. The readers searched broken bytes for a reject's id, and each search missed another kind of damage. One rule replaced the searches: [a damaged dump removes nothing](../../damaged-dumps.md). An input that ends early or changes while it is read must also fail its load.

Entries:
[ctrl-c-on-pipe-saves-partial-batch](../ctrl-c-on-pipe-saves-partial-batch.md),
[cut-dumps-that-still-replace](../cut-dumps-that-still-replace.md),
[dump-cut-between-records](../dump-cut-between-records.md),
[file-rewritten-during-load-saved-in-part](../file-rewritten-during-load-saved-in-part.md),
[json-line-without-its-start-is-removed](../json-line-without-its-start-is-removed.md),
[kept-reject-undoes-confirmed-change](../kept-reject-undoes-confirmed-change.md),
[marc-record-without-its-start-is-removed](../marc-record-without-its-start-is-removed.md),
[reject-taken-for-another-id-is-removed](../reject-taken-for-another-id-is-removed.md),
[rejected-record-leaves-holding](../rejected-record-leaves-holding.md),
[replace-archive-empty-member](../replace-archive-empty-member.md),
[replace-takes-cut-mrk](../replace-takes-cut-mrk.md),
[rewritten-then-moved-file-saved](../rewritten-then-moved-file-saved.md),
[shifted-marc-directory-removes-its-record](../shifted-marc-directory-removes-its-record.md),
[tail-of-a-split-record-refuses-the-dump](../tail-of-a-split-record-refuses-the-dump.md),
[wide-row-with-spoiled-neighbour-loses-its-id](../wide-row-with-spoiled-neighbour-loses-its-id.md).

## Late requests

A request that its client had given up could land on top of a newer change. Nodes inferred its age from sockets, clocks and proxy headers, but a held request has the same bytes as a new one. Now [a change without a position is older than all others](../../no-implied-position.md).

Entries:
[change-without-position-undoes-newer](../change-without-position-undoes-newer.md),
[kept-connection-gets-409-for-good](../kept-connection-gets-409-for-good.md),
[overtaken-deletion-names-wrong-unknown-ids](../overtaken-deletion-names-wrong-unknown-ids.md),
[pipelined-change-lands-late](../pipelined-change-lands-late.md),
[position-reused-after-restore](../position-reused-after-restore.md).

## Repeats under a key

A repeat applied twice, or got another answer than the first attempt, whenever an answer was decided outside the log or was forgotten. Refusals now go through the log, and a forgotten key leaves a hash behind. [One table](../../one-request-table.md) has replaced six histories that each needed the same fixes.

Entries:
[bundle-key-too-long-to-repeat](../bundle-key-too-long-to-repeat.md),
[drop-of-unknown-job-succeeds](../drop-of-unknown-job-succeeds.md),
[forgotten-refusal-runs](../forgotten-refusal-runs.md),
[keyed-repeat-refused-after-upgrade](../keyed-repeat-refused-after-upgrade.md),
[long-ids-and-keys-fill-the-heap](../long-ids-and-keys-fill-the-heap.md),
[old-repeat-applies-twice](../old-repeat-applies-twice.md),
[refusals-fill-the-metadata](../refusals-fill-the-metadata.md),
[refused-batch-lands-after-50000-refusals](../refused-batch-lands-after-50000-refusals.md),
[repeated-undo-overtakes-itself](../repeated-undo-overtakes-itself.md),
[saved-replace-answered-as-refused](../saved-replace-answered-as-refused.md),
[used-key-accepts-another-request](../used-key-accepts-another-request.md).

## Undo, deletions and counts

`undo` must know whether two dumps are the same, and each fix added something that the comparison had left out. A short or unkeyed checksum cannot stand for equality when input can be crafted. `delete` guessed whether a file was a list or a table, until the node decided with the same code as for a load.

Entries:
[compaction-uses-up-undo](../compaction-uses-up-undo.md),
[crafted-hash-collisions](../crafted-hash-collisions.md),
[crafted-id-revives-old-deletion](../crafted-id-revives-old-deletion.md),
[datasets-listing-mixes-moments](../datasets-listing-mixes-moments.md),
[delete-reads-table-as-list](../delete-reads-table-as-list.md),
[delete-reads-tabs-as-ids](../delete-reads-tabs-as-ids.md),
[delete-refuses-a-table-in-parts](../delete-refuses-a-table-in-parts.md),
[delete-refuses-zipped-table](../delete-refuses-zipped-table.md),
[dumps-told-apart-by-crc32c](../dumps-told-apart-by-crc32c.md),
[second-night-uses-up-undo](../second-night-uses-up-undo.md),
[undo-skips-a-replace-with-other-partitions](../undo-skips-a-replace-with-other-partitions.md),
[undo-skips-dump-after-sourceless-batch](../undo-skips-dump-after-sourceless-batch.md),
[undone-sources-lose-fields](../undone-sources-lose-fields.md),
[late-change-undoes-newer-files](../late-change-undoes-newer-files.md),
[sync-misreads-times-in-names](../sync-misreads-times-in-names.md),
[empty-bucket-folder-stops-a-source](../empty-bucket-folder-stops-a-source.md),
[same-dump-renames-again](../same-dump-renames-again.md),
[undo-moves-an-override-to-another-book](../undo-moves-an-override-to-another-book.md),
[second-undo-moves-an-override](../second-undo-moves-an-override.md),
[table-behind-a-zip-vanishes](../table-behind-a-zip-vanishes.md),
[file-named-like-a-marker-is-skipped](../file-named-like-a-marker-is-skipped.md),
[exported-source-loads-back-doubled](../exported-source-loads-back-doubled.md),
[new-checks-refuse-sound-input](../new-checks-refuse-sound-input.md),
[renaming-with-linked-overrides-stops-the-cluster](../renaming-with-linked-overrides-stops-the-cluster.md).
